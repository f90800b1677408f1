# HAProxy closes a persistent connection instead of answering 503 (open)

- **Found by:** An independent tester of the public API.
- **Symptom:** While packets from HAProxy 2.6 to all nodes were dropped for 7 s, 67 attempts ended with EOF and 115 got 503. No receipt was lost.
- **Cause:** After a connect timeout, HAProxy answers only the first request of a client's connection. Its source (`http_return_srv_error` in 2.6.0) omits the response on purpose, and has no option for it.
- **Fix:** None was found. A lenient check of the backup servers gives a 503 once they are down, and lowered the EOFs of one stall from 823 to 43. It cannot help the first seconds, and that run
  did not recover, so it was not kept. The nodes' throttle no longer causes such timeouts, because it [exempts HAProxy](bug-overload-drops-connections.md).
- **Further attempts:** HAProxy's development branch has the same code. `tfo` changes nothing. `tcp-ut` turns the timeout into a connection error, which is answered, but only with a longer connect timeout:
  three attempts then took 5.1 s. A second proxy layer for the backup servers was not built, since it would double HAProxy's work exactly when all checks fail from overload.
- **Test:** `TestHAProxyAnswersConnectTimeoutOnPersistentConnection` is an expected failure. A listener with a full backlog causes the timeout.
