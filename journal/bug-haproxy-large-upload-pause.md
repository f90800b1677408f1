# HAProxy refused a large submission whose upload paused

**Found by** an independent tester of the clients. A request of 20 KB that paused for 0.9 s got 503 through HAProxy, and 200 from a node.

**Cause.** HAProxy buffers 16 KB and then forwards the request, so its server timeout of 600 ms included the rest of the upload.

**Fix.** A body of over 15,000 bytes, which HAProxy cannot retry anyway, gets the single attempt of 1.8 s. So does a shorter one that exceeds the buffer together with its header, which a second tester found. The other backends forward no bodies.

**Cost.** If its node is frozen, such a request gets its 503 after 1.8 s instead of 0.6 s. A body without `Content-Length` is judged by the part that has arrived.

**Test.** `TestHAProxyWaitsForTheRestOfALargeSubmission` got 503 before.
