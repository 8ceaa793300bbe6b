# The example webhook approved prices beyond its limits

Found by an independent model-run test of answers. `500.00000000000000001` and `-1e-400` passed the limits 0 and 500.

**Cause.** `JSON.parse` rounded them.

**Fix.** It votes only on plain decimals of at most 15 digits.

**Test.** Seen failing without the fix: `examples/webhook.test.mjs`.

**Cost.** Other numbers go to the operator.
