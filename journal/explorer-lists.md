# The explorer's lists hid or misnamed what they held

| Symptom | Fix |
| --- | --- |
| A searched key that was fourth in an atomic proposal was hidden | Matching changes are selected first. Moving them to the top failed an earlier test of their order, so they keep it. |
| Scheduled and cancelled values showed as "passed" | The node's schedules and histories give the status, as on a proposal's page. Final statuses are cached, and a render reads at most 20 histories. |
| `zone/צפון/12` and `zone/12/צפון` were drawn alike | A number at the end joined the right-to-left phrase, and one before it did not. Removing that rule alone would break keys that are wholly right-to-left, so such a text is now one isolate with both ends. |
| "Decided by" named the banned node | The column is "Decisions", and each link names its entry. |
| A search needed exact accents | The node and the page compare without case and nonspacing marks. Letters without a decomposition, such as `ø`, stay distinct. |
| A search opened on an empty page | It skips up to 40 empty pages. |

**Tests.** Five cases of `explorer.test.js` failed in Chromium without the fixes.
