# Reading lists, tallies and dry runs at one height

## The problem

Each node answered for its own head, so two honest answers could differ. Five classes of rules decided which differences to excuse, and each excuse was a gap:
two faulty URLs [confirmed each other](limit-freshness.md), a node [added a ballot](tally-hides-ballot.md), and one node [stalled a list](list-ends-early.md).
Late ballots in pages were never compared. Seven further journal entries fix those rules themselves.

## Choosing the height

| Option | Remark |
| --- | --- |
| Each answer carries its node's head, and the client asks the lower nodes again | One round trip on an idle ledger. But a refusal has no head, so a replayed old answer would select the height against an honest refusal. Rejected on paper. |
| **Ask all nodes for their barrier head, then all for the newest one's height** | Chosen. Two round trips, and one barrier, except for a dry run, whose clock check needs a second. The old path took up to three round trips with a barrier each, in sequence. |

Heads are not checked against `--max-age` here. That would make each `list` on an idle ledger write a block.

## Answering for an earlier height

| Option | Remark |
| --- | --- |
| A ring of recent states | A state is valid only while it is the tip, so each commit would have to pin a snapshot of the store, with or without readers. Not built. |
| **Derive it** | Chosen. Entries and records are history, so a bound suffices. The open list is the present one, plus the decisions since, minus the later openings. No commit does any work for it. |

The open list reads each entry since the height, so it has a window of 65,536 entries. A dry run takes its refusals from the present state and clock, because an idle
ledger's last block can be days old, and its time would refuse ordinary deadlines. The client therefore repeats a dry run that ends in a contradiction, twice at most.

Measured once, with four nodes and the client on three shared cores, after 15,041 decisions with delayed votes. The old path was not timed.

| Read | Result |
| --- | --- |
| The open list at the head, five requests | 3.4 to 4.5 ms |
| The same at height 10, which undoes every decision | 48 to 76 ms |
| `report` of all decisions from three URLs, with the start of its JVM | 6.4 s |
| Block reads for the ballots of 200 decisions in 7 blocks, in `PastReadsTest` | 7; 1,400 with a read per entry |

All three URLs agreed in seven lists and tallies while `bench` opened its backlog of 100,000 proposals. The open list and tallies were not compared under a steady rate of decisions.

## When answers differ

| Option | One faulty node of three | Two faulty nodes of three |
| --- | --- | --- |
| The majority | Right | Wrong |
| Fail | Unavailable | Unavailable |
| **A proof decides, else fail** | Right | Right |

No format changed for this. An entry refutes a page without it. A receipt refutes an open tally, and an open tally's anchors prove its opening, which refutes a `404`.
A tally names the block of each record, and the client fetches the first block on which two tallies differ. A proof of inclusion per record was not built: a body hashes whole
parts, so it would be the part itself, in every answer instead of only in a dispute. Open lists and late ballots reduce to a tally, and a dry run's versions to a filtered page.

Honest nodes can end a page at different indexes, because they bound their work. The client continues each node's pages until one is full, and compares those.
Taking the shorter of two pages, as before, let one node set the pace.

An unfiltered period needs no second node: times never fall, so an entry and its predecessor prove each end.

## What failed

- The first version waited for silent nodes during half of the call's remaining time. That brought back [an old fault](deadline-waives-confirmation.md), found by rereading its entry.
- The first forgeries of the test had broken inclusion paths, so they passed without reaching the comparison. Each case now states whether the client must detect it alone,
  and the others must produce a wrong answer when only faulty nodes are asked.
- With two faulty pages that each lacked an entry of the other, the first version returned one of them. A ported test of the old rules found that.
- `EntryQuery` matched a conflict as an offense, since both have evidence.

## What remains

- An answer is only reported if no honest node gives it in time. The output says so, and names the nodes.
- One faulty node can fail a dry run with a false verdict, or with a false refusal of a deadline or a duplicate. The error names it. Late ballots of rules versions 1 to 3 have no heights, so a difference there fails too.
- Two refusals of a *submission* now also wait for the remaining nodes, and stand only if those refuse or are down. The price is a copy at a third node: if that one pauses with it, a conditional refusal becomes `unavailable`.
- A filtered page needs a quorum now, also before the end of the ledger. Every URL does the work of a filtered page, and of `report`.
- A pruned block cannot decide a dispute on its records.

**Tests.** `ComparedReadsTest` and `FaultyNodeTest` put one faulty node and then two before the commands. `PastReadsTest` compares every earlier height of seeded chains with the state that it had.
