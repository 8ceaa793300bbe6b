# A banned node's weight shown as in force

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** Keys listed the last `weight_change` of a banned node under "Values in force".
- **Cause:** The API's `in_force` is the highest version of one type and key. A governance value is applied once, and a decision under another type or key can undo it.
- **Fix:** For all four governance types, the pages say "Last decided" and draw no period or chart. A weight is shown with the node's weight in the current epoch, or its absence. The API has [its own fix](overridden-setting-in-force.md).
- **Test:** `explorer/test/explorer.test.js`, "does not show the weight of a banned node as in force", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** One request for the current epoch per update of such a page.
