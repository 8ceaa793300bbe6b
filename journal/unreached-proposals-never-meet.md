# Two proposals for a view that the epoch never reached did not meet

**Found by** an independent model-run test of the evidence fixes, on real processes. Two nodes each stored one, and no offense entry followed.

| View | Cause | Fix |
| --- | --- | --- |
| Three windows ahead | Any vote in a `Claims` message counted as forwarded already. | An early vote is forwarded if its signer sent it. |
| After the boundary block | Such a vote agreed with the chain if it named the view's only known proposal, which a proposal does itself. | A proposal agrees only with a certificate of its block. |

**Test.** Both cases of `DurableClaimTest.proposalsForAViewThatTheEpochNeverReachesMeet` failed before the fix.

**Cost.** The proposal of an honest tail block without a certificate is forwarded for 30 s, like that of a skipped block. Not measured.
