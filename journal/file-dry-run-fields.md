# A file's dry run omitted two fields, and `export` accepted an unknown type

**Found by** an independent model-run test of clients.

**Cause.** The rows of a dry run copied only the version from the node's forecast. `export` never compared `--type` with the ledger's types.

**Fix.** Each row has `current_value` and `required_weight`. `export` refuses a type that the ledger does not have, and writes nothing.

**Test.** `SubmissionResultsTest`: `showsTheCurrentValueAndRequiredWeightOfEachRowInADryRun` and `exportsNothingOfAnUnknownType`.

**Cost.** None.
