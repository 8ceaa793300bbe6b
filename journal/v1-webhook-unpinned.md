# Two proposals passed a webhook's cap together

Found by an independent model-run test of answers. Under a version 1 policy, a 5% cap passed 100, 95 and 105.

**Cause.** Without `reads_current_value`, the webhook saw the value, and its yes needed no version.

**Fix.** That yes needs `expected_version` if the key has a value. A model's reading found that a proposal on an unset key could still name a later version, and pass against a value
that the webhook never saw. It now goes to the operator.

**Test.** Seen failing without the fix: `yesThatSawTheCurrentValueNeedsItsVersion` and `aVersion1WebhookDoesNotJudgeALaterVersionOfAnUnsetKey` in `WebhookTest`.

**Cost.** Such proposals go to the operator until the file declares `reads_current_value: false`. The earlier case of large response headers sets one key twice
under such a file, and passes only with that line.

**Still open.** Two concurrent first values of a key need no version (`knownIssueAVersion1WebhookApprovesTwoFirstValuesOfAKey`). Requiring one would leave every new key without
`expected_version` to the operator, under a released file that has not changed. `reads_current_value: true` or `version: 2` closes it.

**Attempt, undone.** `661e8780` required the version on new keys too, and closed that case. An independent model-run test of the core then showed that an unchanged
version 1 webhook decided no ordinary proposal on a new key, and that the earlier case of deferred answers failed. Every such deployment had the new fault, while the open one
needs two concurrent first values and a webhook that reads `current_value`.
Approving one open first value per key was not built: other nodes can pass the second without this node, whose yes on the first then counts against a value that it never saw.
