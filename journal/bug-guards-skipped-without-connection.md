# Open: an `apply` without a connection disables two guards for the next run

**Found by** an independent tester of the operator's tools.

**How it showed.** A run reached the hosts over SSH, but no peer port. It installed every bundle and failed. The next run, with `--allow-outage`, restarted the nodes on empty directories, or with another lock, after which no sequencer took over. A run may now [change the directory of only one host](bug-apply-changes-data-directory.md), so one host and `external_lock` remain. By reading, several such runs can still change several hosts.

**Cause.** Without a connection, `checkNodes` treats running nodes as stopped. The next run compares with the installed file, and not with what the process runs.

**Fix.** None was attempted.

**Test.** `TestApplyKeepsItsGuardsAfterARunWithoutConnection` is an expected failure for both settings. It pauses the nodes for the first run; the second is a dry run, which plans the restarts.
