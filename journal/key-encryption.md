# Encrypted log keys

Log keys were in plain text in `log-keys/`, in each bundle and on each host. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| One systemd credential for each key | Each new shard would change the unit, and the workstation would need a second mechanism. |
| Run the `age` program | Supports plugins and passphrases, but nodes would need it, and it prompts once for each key. |
| A hardware security module | A network call for each receipt, and duplicates need deterministic signatures. |
| age files, with one identity for each host as a systemd credential | Chosen. One mechanism serves both places, and a bundle reveals no log key. |

An encrypted key keeps its file name, so no rename can leave a plain copy, and the guards against lost keys apply unchanged.
Its ciphertext differs in each run, so `apply` compares log IDs instead of bytes. `init` first proves that the identity in use can
decrypt for the listed recipients, because a typing mistake would otherwise destroy every key.

The test runs the real `age` and `systemd-creds`, without a TPM, but a script stands in for the service manager.
The cluster CA's key is not encrypted: it can be replaced, and no call returns a log key.
