# Another thread changed the client's connection pool

**Symptom.** On an overloaded machine, `bench` logged a `NullPointerException` without a stack trace in a task of `RequestExecutor`, in 2 of 12 fills of its backlog. One fill logged about 2,000 and stalled.

**Cause, by reading.** `HttpTransport` returned a connection to its pool in a synchronous stage of the response's future, on the assumption that the completing thread runs such a stage.
`CompletableFuture` does not promise that: a verifier thread that finishes its asynchronous stage also runs the source's remaining stages. If the event loop was preempted between the two, both threads changed one
`ArrayDeque`. A null element would then fail every later request to that node, which fits the symptom.

**Fix.** The stage names the event loop as its executor. `ClientLimitsTest` forces the other thread, and failed before. The exception itself was not reproduced, so the link is inferred.
The other synchronous stages in `client` and `node` were read for the same assumption, and none was found.
