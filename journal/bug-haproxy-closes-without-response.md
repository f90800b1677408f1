# HAProxy closes a persistent connection instead of answering 503 (open)

- **Found by:** An independent tester of the public API.
- **Symptom:** While packets from HAProxy 2.6 to all nodes were dropped for 7 s, 67 attempts ended with EOF and 115 got 503. No receipt was lost.
- **Cause:** After a connect timeout, HAProxy answers only the first request of a client's connection. This is inferred from its behavior, not from its source.
- **Fix:** None was attempted.
- **Test:** `TestHAProxyAnswersConnectTimeoutOnPersistentConnection` is an expected failure. A listener with a full backlog causes the timeout.
