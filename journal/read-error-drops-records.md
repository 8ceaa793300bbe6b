# A transient read error at a start drops claims and blocks

**Found by** an independent model-run test of storage.

**Symptom.** Real nodes started once while reads of one file failed, and again without a fault.

| File | Result |
| --- | --- |
| `claims/pending`, on a node that held one half of a double vote | No offense entry in 35 s. |
| The block log, on all nodes, after a power loss before the ledger's sync | No node served the confirmed decision, and the next proposal failed. |

**Cause.** The [repair of unreadable torn pages](unreadable-torn-page.md) replaces every page whose read fails, also one that no append can have torn.
The file's records then end at that page. The original remains as `*.unreadable`, but no start reads it, and a second repair overwrites it.

**Still open.** No fix has been tried. A start could read `*.unreadable` again. It could also stop at an unreadable page before the copied one, but a bad sector would then prevent every start.

**Test.** `knownIssueATransientReadErrorDropsLaterRecords` in `UnreadableTornPageTest`.
