# Two proposals passed a webhook's cap together

Found by an independent model-run test of answers. Under a version 1 policy, a 5% cap passed 100, 95 and 105.

**Cause.** Without `reads_current_value`, the webhook saw the value, and its yes needed no version.

**Fix.** That yes needs `expected_version` if the key has a value. Two concurrent first values of a key are still not pinned.

**Test.** Seen failing without the fix: `WebhookTest.yesThatSawTheCurrentValueNeedsItsVersion`.

**Cost.** Such proposals go to the operator until the file declares `reads_current_value: false`. The earlier case of large response headers sets one key twice
under such a file, and passes only with that line.
