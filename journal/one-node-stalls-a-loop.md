# One faulty node stalls a loop over pages

**Found by** a model-run test of the clients, with one faulty proxy beside three honest nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `list --awaiting` printed 100 copies of a decided proposal, and never the awaiting one | The merged page ended at the least `next_from` of any node | Each node has its own cursor and its own count. A page that is neither full nor the last, or that repeats a proposal, counts against its node. |
| `watch --open` sent 3,000 requests a second, and ignored `--duration` | It followed `has_more` before it printed any entry | One page per turn of the main loop. Entries wait only for their own openings. A page without progress fails, and a node that claims a backlog for half the timeout is demoted. |
| `watch --open` never left a cut-off mirror | An end of the events was believed | It must reach the openings of a verified head |
| `propose --file` checked schedules for 42 s, past every row's deadline | An answer with one key was accepted for ever, and the check's time grew with the rows | A short answer demotes its node. The check gets at most a quarter of the time to the first deadline. |

For `list --awaiting`, refuting false items by their tallies would keep one cursor. But honest nodes differ by thousands of items at the peak, and dropping a node could hide a proposal. It was not built.
Refusing a short answer of schedules was built first, and lost the warnings that a sole slow node can still give.
Changing the node after every page with `has_more` would take events from other members' nodes, which may omit them.

**Cost.** If nodes differ, `list --awaiting` prints up to `--limit` proposals of each, and the next run can repeat some. A faulty node that fills its pages can still keep `next_from` low; a larger `--limit` lists the rest.

**Tests.** `StaleSourcesTest`. `FaultyNodeTest` expected a first page with only the false proposal; it now requires the true one there too.

## Two false refusals outvoted an honest one

Two equal refusals of a submission won over a third node's different one. No proof covers a refusal, so differing codes now give `unavailable`. One faulty node can thus turn exit code 2 into 3.
`UnconfirmedRefusalTest` has the case.
