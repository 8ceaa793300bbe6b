# A verdict on an unrelated file

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** A JSON file with a field `head` or `entry` was "altered" in the explorer, and invalid with exit code 1 in both verifiers.
- **Cause:** Any one of eight common field names made a document a proof.
- **Fix:** A proof must also have one of nine specific paths, such as `/head/body_hash` or `/transitions`. Each kind of proof has two, so one with a removed field is still invalid.
- **Test:** Two rows of `test-vectors/commands.json`, which both verifiers run, and the explorer's "says that an unrelated file with a proof's field name is not a proof". Both verifiers of `2ccc73b2` exited with 1.
- **Cost:** An unrelated file with both `head` and `transitions` still gets a verdict.
