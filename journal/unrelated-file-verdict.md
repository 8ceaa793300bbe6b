# A verdict on an unrelated file

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** A JSON file with a field `head` or `entry` was "altered" in the explorer, and invalid with exit code 1 in both verifiers.
- **Cause:** Any one of eight common field names made a document a proof.
- **Fix:** A proof must also have one of twelve specific paths, such as `/head/body_hash`. Each kind of proof has two, so one with a removed field is still invalid.
- **Failed attempt:** `/transitions` was one of the paths, so an unrelated file with `head` and `transitions` still got a verdict.
- **Test:** Three rows of `test-vectors/commands.json`, which both verifiers run, and the explorer's "says that an unrelated file with a proof's field name is not a proof". Both verifiers of `2ccc73b2` exited with 1.
- **Cost:** A proof that has lost all such paths exits with 2 instead of 1.
