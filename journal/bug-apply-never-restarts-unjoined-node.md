# `apply` could not correct the address of a running node

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Every repetition failed with `does not answer with its new configuration`.
- **Cause:** The node seemed stopped, and starting a running service does nothing.
- **Fix:** Such a node is also restarted if its `config.yaml` was replaced, unless the cluster has it up at the new address.
- **Elsewhere:** A run that is interrupted between the installation and the restart still needs a restart by hand.
- **Cost:** A stopped node with a changed file starts twice.
- **Test:** `TestApplyCorrectsTheAddressOfARunningNode`.
