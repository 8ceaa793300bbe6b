# The verifiers accepted an altered --head file

**Found by** an independent model-run test of proofs. `cirrane verify` accepted wrong transitions in `--head`, both verifiers accepted a top-level
`ledger_root` that contradicted the nested head, and they differed on four malformed inputs.

**Cause.** The command dropped the transitions before the latest verified epoch, in place of the trusted one. Both parsers ignored the fields beside `head`.

**Fix.** Transitions are dropped only before a trusted head, and a repeated field must equal the nested one. Both verifiers give no verdict on two byte
order marks, a number above 1,000 digits, transitions that start after the genesis, and a null `proof`.

**Tests.** Seven rows of `test-vectors/commands.json`, which both verifiers run.

**Cost.** None.
