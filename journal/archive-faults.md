# Faults of the archive and the S3 client

**Found by** a model-run reading of public bug reports and of the SDK's documents, with a reproduction of each on real processes.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| `audit` and `restore` accepted 697 of 731 blocks as complete | A truncated listing without a continuation token ends the SDK's paginator | It is an error | A server with only the first listing API works up to 1,000 objects |
| A hung mount reported no fault | The fault was set at the end of a pass | The status reports a pass without progress for 60 s. Waits for the rate limit do not count. | None |
| A tier that had stopped at a foreign object downloaded 64 MB every 5 s | No backoff. A mirror also read a damaged object again every minute. | An attempt that transfers bytes and moves nothing is repeated after 1 to 32 minutes: 6 downloads in the first hour instead of 720, then 3 GB a day | The operator's repair is noticed that much later, or at a restart |
| One cut response ended a restore | The SDK repeats a request only if the body's reader throws a retryable exception | It throws one. There are five attempts instead of two. | A dead endpoint fails a command after 50 s instead of 20, by the timeouts |
| Object Lock refused every upload | No checksum header | `Content-MD5`, since many servers lack the SDK's trailing checksums | One more local read per upload |
| Signed requests went to the JVM's proxy | Without a proxy of its own, the SDK's client asks the default `ProxySelector` | A connection factory with `Proxy.NO_PROXY` | None |

Remembering a rejected object by its name and size was the alternative to the backoff. It would miss a repair in place, and every other failure after a transfer.

The client now also ignores the environment's dual-stack and FIPS settings, and an object that is missing right after its upload gives exit code 3. Those two have no test.

**Tests.** Four cases of `ObjectStoreTest`, `ArchiveTierTest.reportsAnOperationThatDoesNotReturn` and `downloadsADamagedObjectAtGrowingIntervals`. Each fails without its fix. Object Lock was tested against a mock only.
