# A paused node answered valid HTTP/2 submissions with 400

**Found by.** An independent tester of the public API.

**How it showed.** After a pause of over 5 s, up to 216 of 400 precertificates got `malformed_request: read request body: i/o timeout`.

**Cause.** net/http's timer starts before the handler's. A timeout was recognized only by the handler's deadline, and every other read error
counted as the client's.

**Fix.** A failed read of the body is 503. Only an error of HTTP/1's chunked decoding on a live connection is 400.

**Elsewhere.** Resets, stream errors and a body shorter than its Content-Length were final too.

**Test.** `TestTransportErrorOfABodyIsRetryable`; `TestMalformedChunkIsFinal` guards the other side.
