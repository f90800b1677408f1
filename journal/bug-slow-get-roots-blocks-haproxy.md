# Slow downloads of `get-roots` delayed submissions behind HAProxy

**Found by** an independent tester. With `public_tls`, 550 roots and 40 monitors that read at 20 kB/s, 61% of a CA's submissions were refused or took over 550 ms.

**Cause.** `get-roots` shared HTTP/2 connections to the nodes with submissions. When a client's buffer is full, HAProxy stops reading that connection.

**Fix.** `get-roots` has its own backend, with HTTP/1.1. That first inherited a timeout of 10 s, so a frozen node delayed a request by up to 20 s, as a second tester found. It is now 1 s.

**Elsewhere.** The other responses of `writes` are receipts and short errors, which fit a buffer. Reads already use HTTP/1.1.

**Cost.** The configuration lists the submit nodes once more, and each gets two more health checks a second.

**Tests.** `TestHAProxySendsGetRootsOverHTTP1` failed before. `TestHAProxyRetriesGetRootsBeforeTheDefaultTimeout` covers the timeout.
