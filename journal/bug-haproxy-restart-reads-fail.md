# A rolling restart gave errors to clients of HAProxy

**Found by** an independent tester of the clients, who ran the manual's upgrade loop behind the shipped HAProxy. In 51 restarts, `get-roots` got 17 answers of 503.
In 24 restarts, 3 of 19,478 submissions of 20 KB lost their connection without a response. Both errors are retryable.

**Cause.** A node that restarts within 600 ms stays in the rotation of the backend `roots`, and refused `get-roots` at once until it had read the lock. HAProxy retries no 503.
A stopping node also closes its idle connections before HAProxy has seen its failing health check, and HAProxy cannot retry a body that exceeds its buffer.

**Fix.** `get-roots` waits for the roots for up to 1.5 s, as a submission already waited. That exceeds HAProxy's timeout of 1 s, after which it asks another node.
The tester's script then had no error in 18 restarts and 6,084 requests.

**Cost.** On a node that has not reached the lock since its start, the 503 takes 1.5 s, and the request counts as a read in progress meanwhile.

**Open.** The large submission. Serving for a further 700 ms before the shutdown would probably prevent it, but changes the timing of every restart, and that has not been tested.
`TestHAProxyAnswersLargeSubmissionToAStoppingNode` is an expected failure. Its backend only imitates a stopping node, so a fix in the node needs another test.

**Test.** `TestGetRootsWaitsForTheFirstReadOfTheLock` got the refusal after 0 s of virtual time without the wait.

**Later.** With `trusted_proxies`, a stopping node serves for 600 ms after its health check fails. The test now stops a real node, and passes.
