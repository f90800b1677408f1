# Requests to a starting node

**Problem.** A node promises an answer within 2 s. After the power cut in the soak of 804c862, 367 refusals took 2.0 to 2.36 s. The node bound its port
and then read its data directory for about 0.75 s. Requests waited in the kernel's accept queue, and were then held for the whole 1.5 s.

| Option | Verdict |
|---|---|
| Bind only when ready | That was the first release. A CT client backs off exponentially after a refused connection. |
| Shorten the hold for the first 0.5 s of serving | It also refuses requests that have not waited. Not built. |
| Read each connection's age from `TCP_INFO` | Exact, but a startup of 2 s still breaks the promise. Not built. |
| **Serve at once, and hold requests in the router** | Chosen. The wait counts against the 1.5 s, and after 1.25 s the answer is 503, however long the startup takes. |

The limit leaves 250 ms for a commit. It also keeps the body's read deadline in the future: a request released just after it would get 408 for the node's own delay.
Public TLS needs only the membership table, so it now opens before the data directory too.
