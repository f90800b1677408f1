# A refused step of a CA rotation was still taken

**Found by** an independent tester of the operator's tools. With one host's SSH down, `apply --rotate-ca switch` said `No host was changed`. Its repetition
named `finish` as the next step, which deleted the CA that every host used. No operator command worked afterwards. Separately, a host that was
skipped in all three steps made every later `apply` fail.

**Cause.** The step changed the directory before any host was read, and nothing compared the hosts with the previous step. The trust check had no exception for a node that was already cut off.

**Fix.** `apply --rotate-ca` first runs a plain `apply`, and takes the step only if that succeeds. A comparison of the installed CA files was considered first, but a node
reads that file only when it starts, so it would pass after an interruption between an installation and its restart.
The trust check is omitted for a node that is down, has a revision from the directory's history, and whose peers accept the directory's certificate: the installation disconnects nothing.

**A regression.** At first, "down" meant that the node did not answer the workstation. Another tester skipped a running node in `prepare` and took `switch`: the workstation then failed
to authenticate it, although its peers still did. `apply` restarted it last, and writes stopped for 5 s. The membership table must now say that it is down, and such a node is restarted with its new bundle.

**Elsewhere.** `--rotate-certificates` can be repeated at will. `init --rotate-ca` knows no hosts; the runbook says how to undo it.

**Cost.** A step that comes with other changes restarts the nodes twice.

**Test.** `TestAuthorityRotationSurvivesUnreachableHosts`. Without the first `apply`, `ca-next` existed after the refusal.

**A stopped node.** An independent tester of the later fixes stopped a skipped node. The run for the pending changes had no restart to check, so `switch` was taken before its own restarts were refused.
That first run now checks the restart of every node, before each of the three steps. `TestSwitchThatIsRefusedForAStoppedNodeIsNotTaken` was the expected failure.
