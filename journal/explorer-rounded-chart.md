# A chart with digits that nobody signed

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** 9007199254740993 and 9007199254740995 were labelled with the nearest doubles.
- **Cause:** The chart parsed values into doubles, and printed those.
- **Fix:** Labels are the numbers' own JSON text. Ordering and scaling use `BigInt` fixed-point values.
- **Test:** `explorer/test/explorer.test.js`, "labels and scales a chart with the signed digits", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** A number with over 40 digits on either side of the point, or an exponent of over three digits, is a gap in the chart.
