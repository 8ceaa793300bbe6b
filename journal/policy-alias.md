# A YAML alias in a policy was read as its name

**Found by** an independent model-run test of clients. `default: *yes` voted yes, although `&yes` anchored `no`.

**Cause.** Jackson's YAML parser resolves no alias, and returns its name as a string.

**Fix.** An alias makes the file invalid, and the message names it and its line. Merge keys and tags were refused already. The policy is the only YAML that Cirrane reads.

**Test.** Three new rows of `RuleSetTest.namesTheCauseOfAnInvalidFile` failed without the fix. `policy test` refuses the file of the report.

**Cost.** A policy with an alias that is named after its value worked, and must now be edited before the upgrade.
