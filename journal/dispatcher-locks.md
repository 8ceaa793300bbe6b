# The two dispatchers did not exclude each other

**Found by** an independent model-run test of clients. Both ran on one journal, which then held a decision twice. The same test found that `dispatcher.mjs`
could not read a journal over 2 GiB or use a URL that ends in a slash, and that `propose.mjs` dropped a path prefix.

**Cause.** Java takes `fcntl` locks, which Linux keeps apart from `flock` locks.

**Fix.** `Dispatcher.java` calls `flock`. `dispatcher.mjs` streams its journal, and both scripts append their paths to the URL.

**Tests.** `DispatcherExampleTest` tries the lock with `flock`, and `dispatcher.test.mjs` uses a URL with a slash. No test uses a journal over 2 GiB, or `propose.mjs` with a prefix.

**Cost.** None.
