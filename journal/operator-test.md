# An operator's test of the manual

A tester who had read only `README.md` and `docs/` deployed a cluster, migrated a log, grew the cluster, diagnosed failures
and retired a shard. The source was read only afterwards.

## Setup, and what it does not show

- Five nodes, the shipped HAProxy configuration with TLS, Prometheus 2.42 with the shipped rules, and `tilelog monitor`
  ran as processes on loopback. `ssh`, `sudo` and `systemctl` were scripts, and the mirror was a small in-memory S3 server.
- **The migrated log was not Sunlight.** Its module could not be obtained. The stand-in was a running static-ct-api log,
  written for this test without tilelog's packages and from memory of Sunlight's formats: the key derivation, the
  compare-and-swap on a SQLite `checkpoints` table, and `log.v3.json`. It had no staging bundles and no ML-DSA signature.
  The test therefore says nothing new about compatibility with Sunlight; [import.md](import.md) has the earlier evidence.
- The tester wrote the list of 15 failures. A script drew their order and their nodes, so each draw was unknown, but the list was not.

## Procedures

| Procedure | Result |
|---|---|
| Deployment on three nodes | It worked as written. |
| Migration of `log2027h1.ct.example`, monitored at `tiles2027h1.ct.example` | `--dry-run` refused a certificate without the new names, a missing lock file, and an old copy of the lock. The cutover took 608 ms at 71,194 entries, and the stand-in exited at its next swap. `fsck` passed, and an old certificate got its original index. |
| Growth to five nodes at 100 submissions/s | No submission was refused, and the longest write gap was 97 ms. `verify-history` passed. |
| Freeze and retirement of the imported shard | The origin stayed, the hosts lost the key, and the metadata said `inactive`. |

`verify-history` also passed on the 26,821 receipts of the first series of failures, with its limit on write gaps raised for the outages.

## Failures

**Of the first three draws, only the third could be diagnosed.** The other twelve were then run, with each answer printed
beside its status. After the fixes, seven failures were drawn again, and diagnosed before the record was read.

| Failure | Before | Second draw |
|---|---|---|
| First draw: a node's public port is filtered | `healthy`, and no alert | Diagnosed |
| Second draw: a node's lock port is filtered | `healthy`, and no alert | Diagnosed |
| Third draw: a node lacks a shard | Diagnosed, but a second finding said that no step was needed, and the only alert takes 12 hours | Not drawn |
| The load balancer is stopped | `healthy`; only the monitor's alert | Diagnosed |
| A roots file is truncated | `healthy`; only an alert | Diagnosed |
| A node is killed every 12 s | `healthy` between the kills | Incomplete: the status was taken while the node was down. The next one named the restarts. |
| A power cut while the mirror refuses its credentials | "No sequencer can take over", and the first detail wrongly advised `tilelog recover` | Diagnosed |
| A node starts with a full disk | "does not answer"; the alert has the cause | Diagnosed from the alert |
| Two or three dead hosts, a paused node, a filtered peer port, a power cut with a lost host, revoked mirror credentials, an unknown root | The first finding named the nodes or the cause | Not drawn |

## Changes

| Finding | Change | Test |
|---|---|---|
| A filtered lock port is invisible. | Each voter connects to the others' ports every 10 s. | `TestLockPortIsUnreachableAfterTwoFailedProbes` |
| A node outside the load balancer is invisible. | Nodes record the last health check of a trusted proxy. | `TestOnlyAProxysOwnRequestIsAHealthCheck` |
| Restarts and unusable roots are invisible. | Two findings. | `TestStatusReportsRestartsAndUnusableRoots` |
| With every node down, `status` printed only connection errors, and `--wait` ended after 3 s. | It reports an outage, and waits. | `TestStatusReportsAndAwaitsAStoppedCluster` |
| The mirror was not named as the cause. | It has a finding of its own. | `TestPowerCutWhileTheMirrorIsDown` |
| During a normal import, and after a retirement, `tilelog_monitor_up` was 0, which is a critical alert. | The cause `shard_not_created`; the monitor stops at `inactive`. | `TestMonitorIsDownOnlyBetweenCreationAndRetirement` |
| Nodes served different `planned_changes`, for a `freeze_at` that was not in effect. | Metadata uses the replicated settings. | `TestMetadataStatesTheReplicatedSettings` |
| `apply --skip` reported only success. | It names the skipped nodes. | `TestOutdatedDirectoryChangesNoHost` |

`TestEachCauseIsOneFinding` and `deploy/alerts_test.yml` cover the new findings and the three new alerts. No automated test
filters a port of a running cluster; the second series of draws did.

The other options were these, none of which was built:

- etcd's transport keeps one activity flag for all connections to a peer, and Raft continues as long as one side can
  connect. That flag therefore cannot show a filtered port reliably. A probe at the time of `status` would not fit
  the page's 500 ms.
- HAProxy's own metrics show an unreachable node, but only for HAProxy, and not in `tilelog status`. Counting every request
  to `/health` would let any client make the other nodes look unchecked.
- Restarts, health checks and roots are advisory findings. Otherwise `status --wait` would block for 30 minutes after a
  crash loop, or for as long as CCADB is down.

These remain as they were:

- A node with a full disk closes its peer port, so `status` cannot ask it. The finding now points to its log, and gives its
  last reported free space if that is under 1 GB.
- `config check` does not compare the certificate with a `monitoring_url`, which may belong to a CDN. `--dry-run` does.
- An import does not keep the old `friendly_name`. The manual now says so.

## The tests of the earlier operator's report

| Fault | Tests |
|---|---|
| Host names, `tls_only`, `--dry-run` | `TestLogWithOwnHostNameIsMigrated`, `TestOriginChangesOnlyBeforeCreation` |
| Retirement drops the origin; a corrected origin | `TestRetiredShardKeepsItsOrigin`, `TestShardLifecycle`, `TestOriginChangesOnlyBeforeCreation` |
| An older directory; an expired certificate; growth | `TestOutdatedDirectoryChangesNoHost`, `TestExpiredPublicCertificateIsRefused`, `TestEachCauseIsOneFinding`, `TestClusterGrowsToFiveNodes` |
| Headline, causes, plots and planned moves | `TestStatusNamesCauseEffectAndNextStep`, `TestStatusPageComputesTrafficAndEscapesText`, `TestEachCauseIsOneFinding` |
| False alerts; index pages; the URL from `dev` | `TestAlertRules`, `TestIndexPagesAndPlannedRestart`, `TestDevWritesClusterFileOnceShardsAcceptWrites` |
| Clients, limits and the PROXY protocol | `TestClientsAreIdentifiedAndLimitedBehindTLSPassthrough`, and the tests of `frontend/traffic` |
| S3 tags, credentials and private sources | `TestServiceThatMatchesOnlyUnquotedTags`, `TestDefaultCredentialSources`, `TestLostClusterIsRebuiltReadOnlyFromTheMirror` |
| ML-DSA-44; base64 | `TestSourcesFollowAFailover`, with omniwitness and not Sunlight's witness; `TestNonCanonicalBase64IsRejected` |
| CCADB and roots files | `TestBothReportsAreReadAndUnusableRootsSkipped`, `TestRootsFileErrorListsEveryUnusableRoot` |
| Metadata and ranges | `TestShardLifecycle`, `TestMetadataStatesTheReplicatedSettings`, `TestForbiddenRangesCauseWarnings` |
| Names tiles; status 403 | `TestCommonNameInEveryStringType`, `TestStatus403IsValidOnlyForPermanentFreeze` |
| Encrypted and compromised keys | `TestKeysAreEncryptedAndReplaced`, `TestSunlightKeyIsEncryptedForEachRecipient` |

## A repetition with the synchronous mirror

Five nodes and the generated HAProxy configuration ran in network namespaces with the manual's addresses, with TLS and versitygw. Scripts replaced `ssh` and `systemctl`.
These procedures worked as printed: deployment, adding and retiring a shard, a power cut with two dead hosts, a restore of every directory, a replaced host, the loss of every machine,
and a detachment followed by a new bucket. `verify-history` passed for the 4,795 receipts. The asynchronous mode's `recover` and read-only rebuild worked too, and their receipts were not verified.

The upgrade from f6fdc95 ran with all processes on two contended cores, and every submission got a receipt. The longest write gap was 0.15 s in one asynchronous run.
In the default mode it was 1.85, 1.82, 1.04 and 1.23 s, so two runs exceeded the 1.5 s of P4. In the last three, whose logs were read, that gap was the takeover that enters the mode.
A second search of the ring's 256 keys was part of it, and [now precedes it](synchronous-latency.md#entering-the-mode).

| Fault | Fix |
|---|---|
| [`apply` installed a mistyped S3 secret](bug-apply-installs-rejected-credentials.md), which stopped the log. | It tests the credentials first. |
| `cat chain.pem key.pem` gave HAProxy an invalid file if the chain lacked its last line end. | The manual uses `awk 1`. |
| A cluster file in UTF-16 was refused. | `TestUTF16FileIsDecoded` |
| Tabs, an empty file, the wrong kind of file, missing arguments and a `--url` with a shard's name got unclear errors. | `TestCommonMistakesAreExplained`, `TestWrongArgumentsAreExplained` |
| `status --help` omitted four advisory findings. | It lists them. |
