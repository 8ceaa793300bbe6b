# Behind a plain HTTP proxy, the explorer showed no keys and no open proposal

**Found by** an independent model-run test of clients, with nginx and Chromium.

**Symptom.** Those pages showed "403: Origin must be absent or match Host".

**Cause.** They read schedules with a POST, which carries `Origin`. The proxy replaces `Host`, and a browser sends `Sec-Fetch-Site` only to HTTPS and localhost.

**Fix.** The explorer adds `X-Requested-With`, which the node accepts in place of that header. A page of another origin can send it only after a preflight request, which the node refuses.

**Test.** The explorer's "shows schedules behind a plain HTTP proxy that replaces Host" failed without the fix.

**Cost.** One header.
