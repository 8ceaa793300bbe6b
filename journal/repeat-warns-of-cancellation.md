# A repeated `submit` warns of values that it does not cancel

**Found by** an independent model-run test of the commands.

**Symptom.** A second `submit` of a file with scheduled values warns that each row "cancels the scheduled" ones, and then reports it as `passed`. `history` rightly shows them as `scheduled`.

**Cause.** `SubmissionWarnings` forecasts each proposal as passing now, also one that has its outcome.

**Fix.** `submit` looks up the outcomes of all proposals on the keys that have a warning, and of the governance proposals if a member would be dominant. It then forecasts again without the decided ones.
Looking up only the warned proposal is not enough: a rejected earlier row would still count as scheduled. A file without warnings costs no request, and `propose` needs none, since its nonces are new.

**Test.** `ScheduleCommandsTest.aRepeatedSubmitWarnsOfNoCancellation`.
