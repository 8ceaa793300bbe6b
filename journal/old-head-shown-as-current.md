# Reports, lists and exports from an old head

**Found by** model-run tests of the clients and of a member's work. At a mirror whose source was killed, `report` of an ended period with 3 decisions printed none with `proved: true`,
and `export` printed `valid: true`. `list`, `tally` and `weights current` ignored `--max-age` too. An unsigned `"head": null` counted as the proof of an empty ledger.

**Cause.** [Reads at one height](reads-at-one-height.md) pinned a head of any age on purpose, so that a `list` would not make an idle ledger write a block. The current epoch had no head at all.
A period that ended after the head's time was taken to end at the ledger's end.

| Option | Verdict |
| --- | --- |
| Bound the age only for an explicit `--max-age` | The default stays wrong |
| A mirror that is not current answers 503 | No defense against a replaying node, and the mirror stops being an archive in an outage |
| **Every read of the present starts at `CirraneClient.getHead`** | Chosen. `Freshness` is the one check. |

The rejected options were not built. A period that has ended needs a head from its end on: the default of 30 s alone still lost the decisions of the last 25 s.
The client asks for that head by lowering `max_age_ms`. A period that has not ended prints `period_complete: false`. `audit` and `export` got `--max-age`.
The first version missed `history --until`, which a model-run test of the fix found. A full page of an unfiltered list is final, so it still needs no head and no quorum.

**Cost.** A read of an idle ledger whose head is over 15 s old waits for an empty block, and a running `watch` causes one every 15 s. A period that has just ended can wait 5 s for one.
While the ledger's time is ahead, or an upgrade waits, these commands need a larger `--max-age`, as `value` did before. So does `propose` of governance rows or of a type that the genesis lacks.

**Test.** `StaleSourcesTest` puts a cut-off mirror, a replaying node, an empty head and short pages before 16 commands.
