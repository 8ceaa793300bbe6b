# Bidirectional characters in `verifier-js --json`

- **Found by:** A model's reading of the code.
- **Symptom:** The output held U+202E and other invisible characters unescaped, so a member's text could reorder a line in a terminal.
- **Cause:** `JSON.stringify` escapes only ASCII controls and lone surrogates.
- **Fix:** `formatJson` writes them as JSON escapes, as the Java command does. The parsed value is the same.
- **Test:** `verifier-js/test/command.test.js`, "escapes bidirectional and invisible characters in JSON, and keeps their value". It failed before the fix.
- **Cost:** None.
