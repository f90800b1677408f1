# Two simultaneous drains both passed their check

- **Found by:** A review of the documented limits.
- **Symptom:** On four hosts, both nodes were draining, and each command waited for a successor.
- **Cause:** Each command checked the table before either had set its flag.
- **Fix:** A command repeats the check once it reads its own flag, and reverts the flag if it fails. At least the later command sees both flags.
- **Rejected:** A check in the nodes needs the state of every node and a transaction over the whole table. An operator's own gRPC client can therefore still skip the checks of `node drain` and `node remove`.
- **Cost and limits:** Both commands may be refused. One that is killed between the two steps leaves its flag, which `node add` clears.
- **Test:** `TestSimultaneousDrainsKeepEnoughHosts`.
