# Handlers outlived the storage tests

**Found by** a developer who repeated the new tests under the race detector on an overloaded machine. The test binary panicked after
`TestChainThatIsDamagedDuringSealingIsNotStored` had passed: a `Fetch` handler logged the quarantine of a file whose directory the test had already deleted.

**Cause.** The fixture stops a node with `GracefulStop`, which waits for its handlers. At the end of a test, the peer's own cleanup runs first. It closes the server without
waiting, and replaces it with an empty one. The fixture then waited for that one. Any test of the package that ended during a transfer could leave a handler that logged,
wrote into the deleted directory or reported a disk fault to the finished test. The product is not affected.

**Fix.** The fixture waits for the server that it started. No assertion changed.

**Elsewhere.** The fixtures of the deduplication index, the lock member and the sequencer register their cleanup after the peer's, so theirs runs first.

**Test.** The package's tests cover it only by chance. The panic was seen once.
