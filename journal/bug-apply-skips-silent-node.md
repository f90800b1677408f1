# `apply` reported success without restarting a node

**Symptom.** During random faults, `apply` changed the mirror's mode, printed "The cluster file is applied" and exited with 0. One node kept its previous
configuration, which only `status` showed. The [check of the promises](promise-check-third-release.md) found it.

**Cause.** `apply` decided at each node's turn whether it needed a restart, from the latest description of the members. A node that was cut off at that
moment counted as down, and a node that is down is not outdated. It had not been down at the start, so it was not started either.

**Fix.** The nodes that are stopped or outdated at the start must each answer with the new configuration. At its turn, `apply` waits for a silent one, and then decides.
If it stays silent for `--start-timeout`, the run fails, and the next one starts it. Restarting it without an answer was rejected: only an answer shows whether that restart is safe.

`TestApplyRestartsANodeThatStopsAnsweringDuringTheRun` fails without the fix.
