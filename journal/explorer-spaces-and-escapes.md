# Collapsed spaces and reordered escapes

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** U+3000 in a rationale became an escape, a run of spaces became one in Keys, and the escape of a right-to-left mark was reordered in Persian text.
- **Cause:** U+3000 was missing from the characters of ordinary writing. Cells collapsed white space. An escape took part in the bidirectional ordering of its line, and in a key its letters split the right-to-left phrase.
- **Fix:** Prose keeps U+3000, the page preserves white space, and each escape is a left-to-right isolate, JSON's `\n` too. Keys are split into phrases before they are escaped.
- **Test:** `explorer/test/explorer.test.js`, "keeps spaces, and the order of an escape in right-to-left text", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** None.
