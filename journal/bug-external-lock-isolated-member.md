# An isolated member of an external etcd caused continual takeovers

**Found by** an independent tester of membership: 32 takeovers in 40 s, while etcd kept its quorum.

**Cause.** etcd's client balances calls over all endpoints that accept connections, so the member got a third of the calls and of their retries.

**Fix.** Each endpoint has its own connection behind the embedded lock's router, which stays with a member until it fails. A sequencer's transactions are hedged too.

**Elsewhere.** The table, the catalog and the roots used the balancer directly, without any timeout per attempt. The first run of the test hung on that. They now share the router.

**Test.** `TestExternalClientAvoidsIsolatedMember` did not finish before.

**A fault of the fix.** An independent tester of the core noticed that the router lacked the etcd client's limit for responses, so gRPC's 4 MB applied. `TestExternalClientReadsLargeRange` failed until it was restored.
