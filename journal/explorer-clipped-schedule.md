# A schedule that looked complete

- **Found by:** An independent model-run test of the explorer, in a browser.
- **Symptom:** A key's page showed 11 of 24 scheduled values, or 6 on a phone.
- **Cause:** Fields had a maximum height and scrolled, without a visible scroll bar. So did long values and rationales.
- **Fix:** Both height limits are removed. The key's list of open proposals also ended silently at 50, and now links to the rest; that link has no test.
- **Test:** `explorer/test/explorer.test.js`, "clips neither a long schedule nor a long value", in Chromium at 1,280 and 390 px. It failed on `2ccc73b2`.
- **Cost:** A value with many lines makes a long page.
