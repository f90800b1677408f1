# A node that restarted quickly refused reads through HAProxy

**Found by** [the earlier bugs' scripts](finds-after-the-mirror.md). In 12 restarts of the manual's upgrade loop, 6 of 15,609 requests got 503 from the backend `reads`. f6fdc95 had no such error.

**Cause.** [The redesign of connections](connections.md) deleted the startup hold, so a starting node answered 503 at once. HAProxy needs two failed checks, up to 600 ms,
to notice that a reader has gone, and retries no 503. A node that restarts sooner is still in the rotation while it reads its data directory.

| Option | Verdict |
|---|---|
| A stopping node also fails `/health/read` | It does not cover a crash, and the two checks take as long as the node's notice. |
| Hold each request until its deadline | A node that waits minutes for its volume would delay every refusal. |
| **Hold requests, but no health checks, during the first 1.75 s of the server** | Chosen. It is one timer for the process. A longer start has failed its checks by then, and refuses at once. |

**Cost.** After a power cut, the first requests wait for the node instead of being retried. Their deadlines are unchanged.

**Test.** `TestRequestWaitsOnlyForAShortStartup`.
