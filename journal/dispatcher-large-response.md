# One faulty node aborted dispatcher.mjs

**Found by** an independent model-run test of the client fixes. A gzip body of 292 KB held an array of 150 million zeros. Node.js ended with a fatal error, also after each restart.

**Cause.** The dispatcher read a response without a limit, and gave it to `JSON.parse`. The verifier bounded only the bytes, and 256 MiB of `{}` exceed the heap.

**Fix.** The dispatcher counts the inflated bytes. Both count the values before they parse.

**Tests.** The two cases `survives a response` in `dispatcher.test.mjs`. Without the fix the first failed, and the second did not end within three minutes.

**Cost.** One more pass over the text. `verifier-js` refuses over 8 million values, which can be a smaller file than the Java verifier's 256 MiB.
