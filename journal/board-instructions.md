# How a board's vote reaches a member's nodes

**Problem.** One holder of the operator tokens could cast a member's irrevocable vote, with no name or reason, and had to reach each node. A node that was down missed the vote.

## Where instructions travel

| Option | Verdict |
| --- | --- |
| On the ledger | It changes block validity, publishes a member's deliberation, and every node pays for it |
| The command sends to every node | It needs all URLs, and misses a node that is down |
| The first node pushes, and keeps a queue per peer | The queue needs a disk and a bound, and dies with that node |
| Each node asks all the member's nodes on a timer | Messages flow while nobody votes: the square of the node count per round |
| **A node with live instructions announces a sequence number, and the others fetch** | Chosen. Any holder serves a returning node, and a member without instructions sends nothing. |

None of the rejected options was built. The sequence lives in memory under a random process ID, so a restart costs one full copy and needs no durable cursor.

## Two choices

A ballot is irrevocable, so the danger is that nodes cast different ones. Letting an officer replace a choice would give two quorums over time, and the old file could be replayed.
So a node refuses an officer's second choice, and any choice against a quorum. It does store what a peer relays, so that all nodes hold one set.
With more than half of the officers required, a split needs an officer who signs twice. Smaller quorums are allowed, since 2 of 5 is a common rule, and the manual states their risk.

## Ways around the board

Each has a case in `PolicyChangeTest`.

| Way | Closed by |
| --- | --- |
| A token votes after a reload or a restart, before the rules reach the proposal | The vote evaluates the rules itself |
| The file is invalid, so all ballots go to the operator | The node remembers on disk that its last valid policy had a board |
| A proposer's value makes an earlier rule fail, or lies between two doubles | That verdict is `board` if a board rule could follow |
| An atomic proposal adds a change that gets `no` | `board` outranks every other verdict |

## Held ballots

A reload or a restart judged awaiting ballots again, so a new `default: yes` passed a pending bylaw.

| Option | Verdict |
| --- | --- |
| Keep the hold in memory | An edit followed by a restart still passes it |
| Keep each old policy with its range of proposal numbers | Rules read state, and a webhook's `manual` is in no file |
| A row per proposal | 100,000 manual tariffs are 100,000 writes |
| **Two bit sets per page, synced every 500 ms and before a listing** | Chosen. A node without manual ballots creates no database. |

Ballots that only await a corrected file are not held. Otherwise a minute with a typing error would leave 180,000 tariffs to be released.
Thirteen tests had used a change from `manual` to another vote to start a backlog; they now begin with a misspelled type.

## Cost

Seven nodes on 32 cores, `bench --rate 3000 --warmup 5s --duration 15s --votes delayed --backlog 30000`, alternating, with a policy that has no board. Notifications were not part of this build.

| Build | CPU time of all nodes, with their start | p99 | Mean resident memory |
| --- | --- | --- | --- |
| Before | 373, 367 s | 78, 73 ms | 596, 618 MB |
| With holds and the board's service | 359, 353 s | 75, 74 ms | 620, 593 MB |

No cost is visible in these two pairs. In a first pair, both builds exceeded the limit of 100 s per run and printed nothing; the cause was not examined.
