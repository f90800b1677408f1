# The worst day at full size

**Question.** What do the worst day's failures cost in the deployment that the manual describes: HAProxy, TLS, the synchronous mirror and 40 monitors, at 24,000/s?
One 32-core machine cannot answer that. Five nodes, the clients and the balancers need about 45 cores in a failover, and its runs through HAProxy served only 12,000 to 19,000/s.
