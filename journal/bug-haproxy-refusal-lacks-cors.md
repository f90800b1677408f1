# HAProxy's own 503 lacked the CORS header

- **Found by:** An independent tester of the release, whose checker reported it in five recorded histories.
- **Effect:** A client in a browser could not read that status, so it saw a network error instead of a retryable refusal.
- **Cause:** Only the nodes set `Access-Control-Allow-Origin`.
- **Fix:** HAProxy sets it on every 503, to which it converts all of its own server errors.
- **Test:** `TestHAProxyHidesNodeFailures` found no header before.
