# Model checking the ballots of rules version 4

## Problem

The mechanisms of version 4 (fences, anchors, lazily updated pages, a decision queue) had one review on paper. They fix signed bytes and
hashed state, so a flaw that is found after a release needs another rules version. The models were written before the ledger's execution.

## How the models are split

| Option | Result |
| --- | --- |
| One model with a block tree, restarts, records and pages | Not built. The parts have up to 330,000 states each, and share little, so the product was out of reach. |
| One model per question (chosen) | Seven models, with 89 cases. The whole check grew from 72 to 102 s of user time. |

Three reductions keep them small:

- `fence.pml` has no block heights. Only openings, fences and key changes are positions, because no rule can tell two blocks between them apart.
- Losing a choice is a liveness failure, and the check runs only safety searches. So every state has one extra branch, which runs the
  fault-free recovery once and asserts that the choice is recorded. That finds a choice that cannot be recorded, but not a slow one.
- `tally.pml` compares the lazy page with an eager reference that is frozen at the deadline. The reference is the property.

The cost is that no model has both restarts and abandoned blocks. The argument that they compose is in the specification.

## Flaws in the design on paper

All were found by reasoning about traces while planning the models. The case named with each then reproduced it. No search of a model that
was believed correct found another violation.

| Trace | Rule that fixes it | Case |
| --- | --- | --- |
| A voter signs yes, loses its journal, fences and signs no. It is removed, and its key is admitted again. The new voter has no fence between the anchors, and is accused. | Both anchors must be at or above the key height, which an admission sets too. | `FAULT_PAIR_BELOW_KEY_HEIGHT` |
| An offender signs both choices and then fences. A state with only the last fence cannot tell that none lay between them. | Keep every fence height, and limit the rate of fences. | `FAULT_STATE_HOLDS_ONLY_LAST_FENCE` |
| A key change clears only open proposals. A thief's ballot stays on a decided one, and the node contradicts it under its new key. Two bits do not say which key signed. | Remove the voter's ballots from every proposal before its deadline. | `FAULT_KEY_CHANGE_KEEPS_BALLOT` |
| An offender keeps its token bucket empty, so its contradicting record is never valid. | A record that yields a new offense needs no token. | `FAULT_OFFENSE_NEEDS_TOKEN` |
| A dead process named a fence of an abandoned branch by height. The live process's fence gets that height, and the stale one becomes valid. | Name the previous fence by nonce. | `FAULT_FENCE_NAMES_PREDECESSOR_BY_HEIGHT` |
| A paused process resumes after its replacement has fenced, and anchors at "the latest fence". | Sign under no anchor at or above another process's later fence. Ballots then need no assumption of one process per key; consensus votes still do. | `FAULT_SIGN_ABOVE_FENCE_OF_OTHER_PROCESS` |
| A proposal is past its deadline and still queued. A boundary follows, and a record on its neighbor updates the page, which clears or reweighs it. | Apply a boundary per proposal, and only if its time is at or before the deadline. | `FAULT_KEY_CHANGE_CLEARS_OVERDUE_BALLOT`, `FAULT_BAN_ERASES_BALLOTS`, `FAULT_WEIGHTS_OF_TURN_AFTER_DEADLINE` |
| A key changes before a deadline and again after it, and nothing touches the page in between. The latest key height says to keep the thief's ballot. | Apply every boundary in order. | `FAULT_ONLY_LAST_KEY_CHANGE_CLEARS` |
| A withdrawal reaches a queued proposal after its deadline, so the backlog decides between `withdrawn` and `expired`. | It counts only by the deadline. | `FAULT_WITHDRAWAL_AFTER_DEADLINE` |
| The work bound stops within a page, and a record makes an earlier position decidable. The page "keeps its position", and so is not queued again. | A page leaves only when nothing on it is decidable. | `FAULT_PAGE_RESUMES_AT_CURSOR` |
| Boundaries keep arriving, and each restarts the sweep at the first page, so the last pages are never reached. | Finish the pass, then run one more. | `FAULT_BOUNDARY_RESETS_SWEEP_CURSOR`, `FAULT_SECOND_BOUNDARY_KEEPS_SWEEP_END` |
| A record holds a long-lived and a short-lived number. The short-lived page is removed, and the anchor with it. | Sign again when the anchor has left the state. | `FAULT_NO_SIGNING_AFTER_PRUNED_ANCHOR` |
| A compromised node forges a child of B whose header log also holds A. The signer signs one choice at A and the other at the forgery, and the pair verifies as an offense. | The signer recomputes the log root and the first number of unfinalized headers. | `FAULT_SIGNER_TRUSTS_HEADER_ROOT`, `FAULT_SIGNER_IGNORES_NUMBER_CONTIGUITY` |
| Anyone replays one contradiction in every epoch, for a new entry each time. | Also one entry per voter, number and blame. | `FAULT_ENTRY_REPEATS_IN_EACH_EPOCH` |
| The upgrade's finalization needs the charter threshold. Old software finalizes any notarized block, so it counts as consent. And a mere quorum can finalize the boundary, after which the ledger can neither go on nor go back. | A separate signed consent makes the boundary valid. | `FAULT_THRESHOLD_APPLIES_TO_FINALIZATION`, with two properties |

## The offense that a fence still excuses

An offender's yes is counted. It fences, signs no, and fences again before a leader includes that record, or lets the deadline pass. The
record can no longer count, and a fence lies between the anchors, so the pair is a conflict without blame. Both could have been counted.

| Option | Result |
| --- | --- |
| An offense if the tally holds the first record's choice | Wrong. An honest node signs yes (lost), is wiped, signs no (lost), is wiped, and signs yes (counted). `FAULT_TALLY_STANDS_FOR_INCLUSION` accuses it. |
| An offense if the evidence proves that a block at or below the second anchor included the first record | Correct: both `INCLUSION_PROOF` cases pass. It adds a header, a body part and a path to the evidence. |
| State it as a limit (chosen for version 4) | The second choice never counts, and the pair is still entered. Two `LIMIT_` cases pin it. |

Rules version 5 [adds the proof](fence-excuses-double-vote.md).

## Wrong guesses

- A fence was thought to need its voter number, against a replay after a readmission. The planted fault passed: an old fence can only land
  before the live one, where it does no harm. The case was removed, and the model now allows that replay.
- Naming the previous fence by height is safe if nodes take the height from their final state; a variant of the model passed with that rule.
  The nonce was chosen because it needs no such rule.
- Keeping a decided proposal's ballot with a mark for "retired key" passed too, if the mark is per proposal and not per page. Removing
  all ballots was chosen, since the tally then holds only ballots under the current keys.
- Four planted faults first violated another property than the intended one, depending on search order. A fault's case now checks only its
  listed property.
- One planted fault became an empty loop, which Spin's verifier refuses to run. `spec/check` failed without saying why; it now prints the report.
