# Settings belong to the shard, not to a node's file

## Problem

Each node read `freeze_at`, `write_set_size` and the expiry range from its own file. Two tests on real processes showed the
effect: a sequencer that had not been restarted accepted entries after `freeze_at`, and one node with `write_set_size: 3` shrank
a set of five as soon as it got the shard. Reading the code gave a third case: a submit node with another expiry range accepted or
refused certificates by itself. The simulation could not find any of them, because all its machines shared one configuration value.

## Options

| Option | Outcome |
|---|---|
| An operator command writes the settings to the head | Rejected on paper. The documented procedure (edit the file, restart the nodes) would silently stop working, and there would be two sources of truth. |
| The file with the highest revision wins | Rejected on paper. One hand-edited file could freeze a shard, which cannot be undone. |
| The strictest value wins | Rejected on paper. One restored file with a `freeze_at` that was later removed would freeze the shard. |
| A majority of the members' files wins | Passes both tests. But restoring machines one at a time from old backups, which the fault model allows, reverts a setting once a majority is restored. |
| **A majority wins, unless its revision is below the head's** | Chosen. |

Members report their files' values in each poll. The sequencer copies a majority's value into the next head, so the settings are committed,
authenticated and recovered like the tree. Its own file counts once, and only if it is a member. Submit nodes take the expiry range
from the latest head that they know. Heads of format version 1 have no settings; the first batch after the upgrade adds them.

## Limits

- A change takes effect when a majority of the write set has restarted, not at the first restart.
- A submit node outside the write set learns of a changed range up to 10 s late.
- A submit node that knows no head of a shard answers 503 even for an invalid certificate, because it cannot tell.
