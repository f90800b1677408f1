# Through HAProxy, reads waited 10 s for a frozen node

**Found by** an independent tester of the clients. Tile reads that reached a paused node took over 10 s, which is a monitor's timeout.

**Cause.** Only checkpoints and the roots had a server timeout below the default of 10 s.

**Fix.** The default is 7 s, which still exceeds the 6 s for which a node queues a read. `on-marked-down shutdown-sessions` was rejected, because it aborts requests instead of retrying them.

**Cost.** A response that the node pauses for 7 s, instead of 10 s, is aborted.

**Test.** `TestHAProxyRetriesAReadBeforeItsDocumentedLimit` checks only the configured value.
