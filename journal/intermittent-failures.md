# Intermittent test failures

## HTTP/2 shutdown: a fault in the server

`TestShutdownWaitsForRequestsInProgress` failed once under the race detector: the client got GOAWAY and no response. The first guess was that
fasthttp had closed the connection as idle, but it does not track HTTP/2 connections.

Each HTTP/2 connection is passed to `http.Server.Serve` by a listener that returns it once. If `Shutdown` began before the second `Accept`, `Serve`
returned `ErrServerClosed`, which was taken to mean that the connection had been refused. A delay of 200 ms in that `Accept` reproduced the
failure. The server now tests whether the connection was accepted, and passes with the same delay.

## The upgrade test: starved by another test

With `e2e/deploy` pinned to 2 cores, `TestRollingUpgradeAndRevert` once counted 38 refusals. The guess was contention with the parallel Chromium
test. An independent review rejected making that test serial, as the cause was unproven and the change could hide a fault in the handover.

With other work on the same cores (load average 27 to 53), the failure reproduced. A control run kept the load and the assertion, but restarted no node:

| Variant | Refusals in six runs | Longest write gap, s |
|---|---|---|
| Restarts, beside Chromium | 33, 0, 212, 2, 0, 89 | 1.42 |
| **No restarts**, beside Chromium | 0, 54, 248, 0, 0, 0 | 2.91 |
| Restarts, alone | 0, 0, 0, 0, 0, 0 | 0.46 |

Seven earlier runs beside Chromium had 0, 446, 62, 0, 59, 477 and 99 refusals, with a gap of up to 3.97 s. Six more alone had none, at load averages of
up to 81 and with gaps of up to 1.03 s. So 9 of 13 runs failed with restarts and 2 of 6 without, which does not show that restarts add nothing.
In both variants HAProxy also closed up to 27 client connections without a response, for a reason that was not established.

While Chromium started, the three nodes together got 0.27 to 0.44 cores; afterwards they used
0.9 to 1.5. Most refusals were HAProxy's timeouts, not `queue_delay`, so the expectation that any other cause would prove a fault in the handover was wrong.

The assertion therefore measured the neighboring test. The Chromium test is now serial. The upgrade test keeps its workload, its limit of zero
refusals and its other parallel neighbors, and logs each failed attempt. A second independent review accepted that as equally strict. The whole package
then passed 4 of 4 times on 2 cores, at a load average of 25 to 30.

## The new node's share: one of several correct results

`TestNewNodeReceivesItsShare` once waited two minutes, without a warning, for an empty fourth node to hold segment 0. Starting one node late did not
reproduce that, nor did starting its tasks late. Delaying only n3's catalog record by 300 ms did: every segment then seems to have two copies, repair
gives segment 2 to the new node, and the cluster is balanced without moving segment 0. The failed run recorded no placement, so this is its probable cause.

The test now accepts any segment, and also requires that the node keeps a copy once the surplus ones are removed.

## A progress message in a status assertion

`TestNodeIsAddedDrainedAndRemoved` failed in one of three runs on 2 cores. It requires that `status` omits a removed node, but ran `node wait` in the same script.
While a restored node was still recovering, that command's progress named the removed one. The final status was right. The commands now run separately.

## Two timeouts beside a second cluster

At 166f85c, the end-to-end tests ran beside a loaded five-node cluster and a simulation sweep, at a load average of up to 139 on 8 cores. `TestFailoverUnderLoad` had a write gap of 3.009 s against
a limit of 3, as a member returned. `TestRandomFaultsOnFiveNodes` was still electing a lock leader 30 s after a cold start. Both passed at 6a2d41e once the machine was idle. Neither test was changed,
and no cause other than the contention was found.

## A reused port

`TestKeyFence` failed once with "the source still listens". It closed a listener, and needed that port to refuse connections for seconds, while other packages' tests bound port 0.
One of them was probably assigned it. The test now keeps an accepted connection open, which reserves the port. Its assertions are unchanged.

## Two storage tests under the race detector

Both had failed on a busy machine. They passed 12 of 12 runs at a load average of 38, and both failed with 16 tests on one shared core.

- `TestVerifyCopiesFindsUncatalogedCopiesOnAnyNode` found a fault of `fsck`. It gave 13 nodes 1 s for a handshake and an answer, and reported a slower one as a problem.
  [The fix](fault-harness-procedures.md#the-unexplained-fsck-problem) has a test of its own, and this test's assertions are unchanged.
- `TestColdStartWaitsForPeersBeforePresumingLoss` must start its late node within the 10 s for which a node waits for silent peers. After that the node rightly copies the segment.
  A delay of 11 s before that start failed with "node copied a segment that it never lost". The timeout is now an option, which this test and one like it set to a day. The assertions are unchanged.

On that one core, tests also exceeded the catalog's 2 s timeout and their own limit of two minutes. Those were left as they are.

## A refusal named the wrong cause

`TestSchedule10ForgedIndexHitGivesNoSignature` once got `index_unavailable` instead of `duplicate_unverified`. Nothing was signed. A request repeats its steps until
its deadline, and reported whichever step the deadline interrupted. It now reports the previous attempt's error. Accepting both causes in the test would have left the metric misleading.

## Open: a transfer of the lock's leadership after a start

`TestMetricsAndLogs` once failed because the sequencer's node received the lock's leadership 4 s after its start, and logged the election. The test permits no log line then.
The lock's leader follows the sequencer by design, so the two probably began on different nodes. Why they did, and how often they do, was unknown. The test is unchanged.
The harness could [create a shard on any node](bug-clone-test-assumed-roles.md), which would explain it, and no longer does.

## The catalog's timeout on 32 cores: N packages ran N tests each

`TestDrainMovesCopiesAway` failed CI under the race detector with `read segment catalog: context deadline exceeded`, on an idle machine of 32 cores, and passed 20 of 20 runs alone.

**Wrong guess.** Other packages' writes might have stalled the fsync of the fixture's etcd, which also blocks its linearizable reads. But the failure reproduced without any other package,
by changing only `-parallel`. In the passing run below, no fsync took over 32 ms; the failing run ended before it printed that figure.

**Cause.** `go test` runs as many packages as there are cores, and as many tests in each. On 32 cores, 32 of the storage package's 49 tests started together, each with 3 to 20 nodes and an etcd,
beside 31 other packages and the compiler. More cores therefore gave each test less processor time. The same package on 4 cores, with the race detector:

| `-parallel` | Slowest catalog read | Result |
|---|---|---|
| 4 | 0.26 s (p50 6 ms) | Passed in 49 s, with 156 s of processor time |
| 32 | Over the timeout of 2 s | The same test failed with the same error, one more failed, and one hung |

The hung test's dump showed a second cause: 24,624 idle gRPC workers. `peertest.Peer.Stop` replaces the server with a new one, which starts its workers at once, and nothing stopped the last one.
Each has 32 + 4 × GOMAXPROCS workers, which would be 82,000 goroutines on 32 cores. What they cost was not measured by itself.

**Fixes.**

- CI runs one package per two cores and four tests per package. It compiles the tests beforehand, beside the steps that have no timeouts.
- `peertest` stops the last server.
- The storage fixture's etcd ignores deadlines. It fails only when a test says so.
- `TestCopyAndWALOnOneHostCountOnce` needed the first node to answer the third's survey within 500 ms. It now waits for each node's catalog record.
- `TestLossIsFoundInLargeClusterAfterCatalogIsEmptied` disables repair, so the coordinator polls once. The remaining holder ranks 16th of 20, outside the search width, so only that poll can reveal it.
  If the poll failed or came first, the test would hang. The holders' records now precede it. This cause was found by reading; four starved runs of the test alone passed.

**What did not work.** The changes to the fixture alone do not suffice. With them, at `-parallel 32` on 4 cores that also ran end-to-end tests, five tests failed or hung: four others, and the large cluster again.
The nodes have timeouts of 300 and 500 ms between them, and react to their expiry as designed. Making each one an option would test a different product, so the limit on concurrency is the fix for that kind.

## A certificate that was empty for a moment

`TestNodeWithAFullDiskReloadsItsPublicCertificate` failed once in a run with six clusters on 4 cores. The harness rewrote the certificate with `os.WriteFile`, and the starting node read the truncated file:
"failed to find any PEM data". The harness now replaces it atomically. The other 350 tests of that run passed.

## The duration of CI

Nothing that has a timeout runs beside another step, so only the other steps were rearranged: the Debian packages, the linter and the modules install concurrently, and all tests compile beside the models and the simulation.

Not done: starting the longest end-to-end tests first. Six of them wait 60 to 70 s for the product's own timers, so a late start adds up to a minute, but `go test` gives no control over the order of parallel tests.
Running two end-to-end packages on disjoint cores would save about two minutes by estimate, but the tests with time limits would then share a disk with imports of 10 million entries.

On 4 cores, with six clusters at once, the three end-to-end packages take 14 minutes: about 590 s for `e2e`, 145 s for `deploy` and 95 s for `manual`. The longest test, `TestReadyAfterRollingCorruption`, takes 170 to 185 s there.
The whole of `.ci/run` was not timed on 32 cores for this entry.

## Two tests searched the WAL for a certificate

Since the WAL stores compressed blocks, `TestFsckNamesMemberWithDamagedWAL` and `TestUncommittedEntriesStayUnreadableAfterAPowerCut` failed: neither found its certificate's bytes.
They now search for 16 bytes of its signature, which are random and so remain literal. The first test therefore damages the signature instead of the certificate's 101st byte. Their assertions are unchanged.

## HAProxy loses a timer

`TestHAProxyLimitsTheRateOfHandshakes` waited 30 s for a handshake in one CI run. At `maxsslrate`, HAProxy 2.6 pauses its listener and schedules a task. By its source, that task resumes the listeners and then clears its own
deadline, so another thread can pause the listener in between, and lose the new deadline. A closing connection also resumes the listener, but the test has only one at a time.

With 80 copies at once, at least 3 of 160 runs failed with the default threads, and none of 160 with `nbthread 1`, which the test now sets. That alone is weak evidence, but a review of the source agreed. Its limit and assertions are unchanged, but it no longer covers the shipped number of threads, so the known issues list the stall. A balancer that makes 1,000 handshakes a second
should soon close a connection, so the shipped configuration is unchanged; that was not measured.

## A log that was read before it was written

`TestDirectoryOfClusterWithOtherShardNamesIsRefused` failed once: the node had exited, and its log had no line of that start. The harness copies a process's output through a pipe, and reported the exit without waiting for that copy.
It now waits. The cause was found by reading; 187 repetitions on the old harness did not show it.
