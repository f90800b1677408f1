# An `apply` without a connection disabled its guards for the next run

**Found by** an independent tester of the operator's tools.

**How it showed.** A run reached the hosts over SSH, but no peer port. It installed every bundle and failed. The next run, with `--allow-outage`, restarted the nodes on empty directories, or with another lock, after which no sequencer took over.

**Cause.** `apply` took a silent peer port for a stopped node. The next run compared with the installed file, which was already the new one.

**Fix.** For each node that does not answer, `apply` runs `tilelog bundle inspect-data` on the host. It reports whether a process locks the installed or the next data directory, and whether each is an original, a copy or empty.
A change that needs a stopped node is refused unless the host confirms the stop, so the first run installs nothing.

**Rejected.** Refusing every run without a connection would prevent the renewal of expired certificates.

**Elsewhere.** The guard of the seeds relied on the same silence. The kind of lock was compared only with the newest host, which `--skip` could change first.
See also [a stopped node's directory](bug-apply-changes-data-directory.md) and [another or a wiped lock](bug-apply-trusts-other-lock.md).

**Cost and limits.** One more SSH session per silent node. These changes need this release on that host. Skipped hosts are not asked.

**Test.** `TestApplyKeepsItsGuardsAfterARunWithoutConnection`.
