# A repeated `submit` warns of values that it does not cancel (open)

**Found by** an independent model-run test of the commands.

**Symptom.** A second `submit` of a file with scheduled values warns that each row "cancels the scheduled" ones, and then reports it as `passed`. `history` rightly shows them as `scheduled`.

**Cause.** `SubmissionWarnings` forecasts each proposal as passing now, also one that has its outcome.

**Why it is open.** A schedule has no proposal IDs, so the check must look up the outcome of each proposal that it would warn of, within its timeout. That was not tried.

**Test.** `ScheduleCommandsTest.knownIssueARepeatedSubmitWarnsOfAFalseCancellation`.
