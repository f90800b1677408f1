# Design review

A model that wrote none of the code reviewed 11bcfff for structure, and then part of the changes made during the review.
It read the sequencer, the write set, submission, reading, storage, deduplication, membership, the lock and the commands.
`chain`, `sigverify`, `admission`, `wal`, most of `protocol`, the test tools and most tests were only searched with tools.

| Question | Answer at 11bcfff |
|---|---|
| Does the commit path read top to bottom? | Yes: `advanceCommits` lists five steps, and `swapRecord` is the commit point. |
| Does the takeover? | Yes: `takeOver`, about 40 lines. It is a coroutine, so it needs no callbacks. |
| One job per package, imports in one direction? | Four exceptions. No server package imported a test tool, but nothing enforced that. |
| Logic written twice? | About a dozen small cases. Two hid bugs. |
| Dead code? | `deadcode -test` found none. Counting the uses of each field and export found five items. |
| Long functions, `any`? | One function outside the tests exceeded 62 lines. `any` appears only where a library or a format string needs it. |
| Tests that assert nothing? | A search found none. `sequencer` and `writeset` had no direct tests. |

A wrong guess: that tools would find most of this. Without imports and generated code, a search for six repeated lines
found no identical pair. Every duplicate below was worded differently, and was found by reading or by searching for a
library call.

## Bugs that duplication hid

**No small file was durable.** Nine callers used `renameio`, which fsyncs the file but not its directory, and only the
TesseraCT fence added that fsync. A power loss could therefore undo the write of a new log key, a retired shard's
tombstone, `dev.json`'s record that the shards exist, or a monitor's proof of a fork. This was found in the library's
source and confirmed with `strace`; no loss was reproduced. All now use `durable.WriteFile`.

| `tilelog init`, 8 shards | Before | After |
|---|---|---|
| Directory fsyncs, 3 nodes | 0 | 116 |
| Seconds, 100 nodes, alternating runs on a heavily shared machine | 4.0, 1.9, 2.4 | 5.0, 1.6, 2.9 |

**Two readers of checkpoint files had diverged.** Only one removed trailing spaces, so `--final-checkpoint` refused a file
that `recover --checkpoint` accepted.

## Changed

| Finding | Change |
|---|---|
| `client` imported the write set and the replica through `metadata` | `metadata.Builder` takes two functions |
| `operator` was both ends of its protocol, so `node` imported the command-line procedures | `operator/operatorserver` |
| `pki`, `storage/disk` and `staticlog` exported general utilities | `durable`, `parallel` |
| The monitor's loop was in `main` | `client.MonitorSet` |
| Import rules were unwritten | Four `depguard` rules; each caught a planted violation |
| A `select` over a context and a timer in about 15 places | `wait` |
| Four wrappers of `errgroup` | `parallel` |
| Tile geometry, issuer paths and a leaf's field offsets were derived again outside `ct` | Moved to `ct` |
| The role check and the audit log each listed a member's reading operations | `Request.IsPublishedRead` |
| Three searches of the membership table, two redundancy types | `topology.Find`, `topology.Redundancy` |
| Log throttling by hand, three times | `rate.Sometimes` |
| `queryMembers` nested closures three deep | `runningRead` and its four methods |
| Five copies each of `must`, `requireNoError` and `waitUntil`; two test etcds | `testutil`, `require`, `locktest`; no timeout changed |
| An option never set, one never read, an unused parameter and method | Deleted |
| CCADB's URL existed only in an unused constant | Moved to the configuration reference |
| `setAside`, `StepAside`, `salvageSegment`, `absorbDamage`, `standing` and others | Technical terms |
| About 50 `if` headers held a statement that the condition did not use | Moved above the `if` |

One behavior changed besides the two fixes: an attempt of the importer to read the lock record takes at most 3 s, not 30 s,
within the same minute of retries.

`sequencer`, `writeset`, `hedge`, `lock`, `pki` and `metadata` now have direct tests. The simulation bypasses gRPC, so
nothing had tested that only a sequencer may fence or append, or that only a submit node may submit. The new tests caught
all of five planted bugs: two widened role checks, a lost error code, an issuer reported absent without a majority, and a
checkpoint returned with an error.

## Left

| Finding | Why it stays |
|---|---|
| `history` and `load` parse leaves, checkpoints and tiles again | The checker must not share a bug with the log. |
| `tiles` and `staticlog` both authenticate tiles | One caches within a byte limit and fails at once. The other recomputes a bad tile, in order to name it. |
| `client` and `tree` both compare two signed heads, each with an `ErrFork` | The monitor also counts a smaller but newer tree as a fork. `tree`, whose verdict halts a shard for good, returns a plain error for it. Merging would change one of them. |
| Five HTTP clients | Their rules for redirects, size limits and retries differ. The common part is about ten lines. |
| Several retry loops do not use `backoff` | They report progress, change target or return the last cause. |
| `dedup.Lookup` hedges without `hedge` | It hedges each partition separately, and merges partial answers. |
| `peer` and `publictls` both reload certificate files | One reads at each handshake; the other must not. |
| Two distribution sorts, in `dedup` and `segment` | One sorts records in place, and the other 16-bit positions. |
| `public` runs fasthttp and `net/http` behind an adapter | It is the most intricate plumbing in the server. [http-server.md](http-server.md) has the reason. |
| `node` also collects status and metrics | Those read every component, so moving them would export all of its fields. |
| `node`, `importer` and `admin` have no direct tests | End-to-end tests run them, and a fake of their dependencies would be a cluster. |
| About 460 lines exceed 140 columns, and some conditions in `machine` have four or more terms | Rewrapping would touch most files. Name the terms when such a condition next changes. |
