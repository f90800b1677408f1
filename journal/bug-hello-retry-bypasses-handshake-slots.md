# A HelloRetryRequest bypassed the limit on TLS handshakes

**Found by** an independent tester of the clients, whose first key share was one that the node does not support.

**Cause.** A handshake releases its slot at its first write. After a HelloRetryRequest, it therefore signed without one.

**Fix.** It takes a slot again when it selects its certificate. The key exchange after the second hello still runs without a slot, because `crypto/tls` has no callback before it.

**Cost.** Such a handshake waits twice.

**Test.** `TestHandshakeSignsInASlotAfterAHelloRetryRequest` found no slot before. `TestKeyExchangeRunsInASlotAfterAHelloRetryRequest` is the expected failure for the key exchange.

**Later.** [Each read of a handshake waits for a turn](connections.md), which covers the key exchange. `TestKeyExchangeWaitsForATurnAfterAHelloRetryRequest` replaces both tests.
