# Two proposals passed a webhook's cap together

Found by an independent model-run test of answers. Under a version 1 policy, a 5% cap passed 100, 95 and 105.

**Cause.** Without `reads_current_value`, the webhook saw the value, and its yes needed no version.

**Fix.** The setting defaults to `true` in both file versions, so that yes needs `expected_version`.

| Alternative | Why not |
| --- | --- |
| Exempt a key without a value, so that fewer proposers must change | The first fix. A proposal could name a later version, and two concurrent first values were each approved as if the key were unset. |
| Approve one open first value per key | By reasoning: other nodes can pass the second without this node, whose yes on the first then counts against a value that it never saw. |

**Tests.** Seen failing without the fix, in `WebhookTest`: `yesThatSawTheCurrentValueNeedsItsVersion`, `aVersion1WebhookDoesNotJudgeALaterVersionOfAnUnsetKey`
and `aVersion1WebhookDoesNotApproveUnversionedFirstValues`. Other cases there and in `PolicyProcessTest` relied on the exemption. They now propose with version 0, and keep their assertions.

**Cost.** Under an unchanged version 1 file, a webhook's yes on a proposal without `expected_version` goes to the operator. The changelog has the upgrade step.
