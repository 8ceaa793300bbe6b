# "Not current" off the screen

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** After scrolling down, a paused node's old data showed without the notice.
- **Cause:** The notice was in the flow at the top of its region.
- **Fix:** It is sticky at the top and bottom of the whole page, which also covers the tables outside the region on the Proposal and Weights pages.
- **Test:** `explorer/test/explorer.test.js`, "keeps the notice of stale data on the screen", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** None.
