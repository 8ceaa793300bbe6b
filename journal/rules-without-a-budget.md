# One member's batch stalled all nodes in their rules

## How it showed

A model-run test of policies gave all nodes the rule `value.rows.exists(row, row.price > 500)`. One member submitted 120 valid proposals whose rows were 8,000 numbers.
Another member's proposals took up to 12.5 s, some expired, and each replica thread used 14.9 s of CPU time.

## Cause

The replica thread evaluated a whole page in one task. The only bound was 10,000 iterations per condition, and nothing bounded a proposal's changes, its 27 roundings,
or the work inside one iteration. CEL also goes on after a failing element, and creates exceptions for each. The policy thread judged deferred pages in the same way.

## Options

| Option | Result |
| --- | --- |
| Skip large values on the replica thread | Size is not cost: 200 rules on 2,048 small changes take 0.4 s |
| A limit in CPU time | Two nodes of one member could reach different verdicts, and a cold JVM would defer ordinary ballots |
| All rules on the policy thread | Every ballot would wait for its block to be final |
| **Count steps** | Chosen |

## Fix

`RuleBudget` counts each subexpression through CEL's listener, each JSON element that is converted, strings by their length, errors and reads of the ledger.

| Bound | Steps | Beyond it |
| --- | --- | --- |
| One pass over a page (`PageBudget`), on either thread | 128 per proposal and 400,000 shared, of which a member gets half | The proposal waits in `CostlyProposals` |
| One task of `CostlyProposals`, or one request to the webhook | 400,000, plus its last proposal | The policy thread pauses for about as long, and serves the member with the fewest steps |
| One proposal | 10 million | The condition fails, so the ballot is manual or the board's |

`PolicyBenchmark`, on values of 800 elements:

| Condition | Steps | ns per step |
| --- | --- | --- |
| `exists(row, row.price > 500)`, on numbers | 725,608 | 17 |
| The same, on objects | 16,507 | 56 |
| `exists(row, row > 500)`, on decimals | 45,307 | 7 |
| `exists(row, value[0] > 500)` | 1,930,907 | 19 |
| `all(row, !(-row in value))` | 2,570,907 | 18 |
| `exists(row, row.matches(...))` | 20,907 | 34 |

## What the first budget missed

Two further model-run tests found these on real nodes.

| Fault | Cause | Fix |
| --- | --- | --- |
| One proposal of 2,000 changes stalled the ledger for over 30 s under rules on `rationale` | Each read decoded all changes, and counted one step | `Proposal` knows where its rationale is, and a change decodes it once |
| Any other uncounted cost could do the same | Steps are an estimate | A pass also ends after 200 ms, and `CostlyProposals` charges the greater of steps and time. Time only delays a verdict. |
| Three `contains` rules on a rationale of 4,000 bytes exceeded 10 million steps | Every string counted a step per 2 characters, as a regular expression needs | A step per 64 characters, except for the operands of `matches` |

A manual yes on 1,000 proposals of 2,048 changes took 2.9 s, all of it in decoding them. Skipping the check for rules versions alone left 3.2 s, since the check for the board read them too.
Neither reads a held proposal now, unless it is a charter change or the policy has a board.

## Cost

The example policy takes 0.68 us on type and key, and 3.2 us with both values. A costly proposal's ballot waits for its block to be final, and costly proposals get half of the policy thread.
A proposal above 10 million steps had an automatic ballot before.

## Tests

`CostlyRulesTest`. In the first run, the other member's proposals now take at most 0.4 s, and the replica thread uses 1.0 s.
