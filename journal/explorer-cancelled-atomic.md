# A cancelled atomic proposal without a notice

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** Its page showed "Effective" although later decisions had cancelled all its values.
- **Cause:** The notice was computed only for a proposal with one change. A failed lookup also omitted it silently.
- **Fix:** One request for the schedules rules out the values that are still scheduled. The page reads the history of up to 20 others, names the cancelled keys, and states how many values it did not check.
- **Test:** `explorer/test/explorer.test.js`, "names the cancelled values of an atomic proposal", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** Up to 20 history requests per update of that page, and one per 512 changes for the schedules.
