# Values beside the wrong keys

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** In a list, an atomic proposal with a key of 60 characters showed its second value on the second line of the first key.
- **Cause:** Keys and values were two independent table cells, which wrapped differently.
- **Fix:** One cell holds a grid row per change.
- **Test:** `explorer/test/explorer.test.js`, "keeps each value of an atomic proposal beside its key", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** None.
