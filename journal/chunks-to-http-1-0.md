# The event stream sent chunks to HTTP/1.0 clients

**Found by** an independent model-run test of clients. Such a client, like nginx with `proxy_http_version 1.0`, got chunk lengths between the lines of `/v1/events`.

**Cause.** The response was chunked whatever the version of the request. All other responses have a content length.

**Fix.** An HTTP/1.0 request gets a plain body and `Connection: close`.

**Test.** `HttpApiTest.sendsEventsWithoutChunksToAnHttp10Client` failed without the fix. nginx itself was not run.

**Cost.** None.
