# The Verify page kept a failed fetch

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** Opened for a proposal ID while the node was down, the page kept its error after the node started.
- **Cause:** The receipt's rejected promise was stored as the file's content. A failed load of the worker was stored too, and a failed fetch of the genesis was repeated only after an input changed.
- **Fix:** Each run fetches what it needs, a worker that failed to load is replaced, and a failed run repeats after 2 s.
- **Test:** `explorer/test/explorer.test.js`, "verifies a proposal's receipt once the node answers again", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** One or two requests every 2 s while the error lasts.
