# Two proposals passed a webhook's cap together

Found by an independent model-run test of answers. Under a version 1 policy, a 5% cap passed 100, 95 and 105.

**Cause.** Without `reads_current_value`, the webhook saw the value, and its yes needed no version.

**Fix.** That yes needs `expected_version` if the key has a value. A model's reading found that a proposal on an unset key could still name a later version, and pass against a value
that the webhook never saw. It now goes to the operator.

**Test.** Seen failing without the fix: `yesThatSawTheCurrentValueNeedsItsVersion` and `aVersion1WebhookDoesNotJudgeALaterVersionOfAnUnsetKey` in `WebhookTest`.

**Cost.** Such proposals go to the operator until the file declares `reads_current_value: false`. The earlier case of large response headers sets one key twice
under such a file, and passes only with that line.

**Left open in 0.3.0.** Two concurrent first values of a key needed no version.

**Attempt, undone.** `661e8780` required the version on new keys too, and closed that case. An independent model-run test of the core then showed that an unchanged
version 1 webhook decided no ordinary proposal on a new key, and that the earlier case of deferred answers failed. Every such deployment had the new fault, while the open one
needs two concurrent first values and a webhook that reads `current_value`.
Approving one open first value per key was not built: other nodes can pass the second without this node, whose yes on the first then counts against a value that it never saw.

**Fix in 0.4.0.** That attempt is back, with an upgrade step: an absent `reads_current_value` means `true` in both versions. No compatible fix exists. A cast yes cannot be withdrawn,
other nodes can set the key before it counts, and the node cannot tell whether the webhook used the null. Refusing a file without the field was not chosen: it would also send
proposals with a version, and those that rules decide, to the operator. `aVersion1WebhookDoesNotApproveUnversionedFirstValues` failed without the fix.
