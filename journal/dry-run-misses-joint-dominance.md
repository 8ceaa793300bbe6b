# A dry run called a row valid that the ledger superseded

**Found by** an independent model-run test of clients. Two rows each added a node to one member, and gave it a third of the weight only together.

**Cause.** The forecast lacked the rule of version 3 that supersedes the second row.

**Fix.** The forecast calls the ledger's check. It exempts a row that waits for an earlier row of its key, which normally opens in the next epoch.

**Test.** `GovernanceCommandsTest.forecastsThatARowIsSupersededIfItGivesAThirdOnlyWithAnother` failed without the fix.

**Cost.** None on a node.

Such a file is now [refused](readmission-hides-dominance.md#the-forecast-of-a-row), since either row can be the second. The test is `refusesARowThatGivesAThirdOnlyWithAnother`.
