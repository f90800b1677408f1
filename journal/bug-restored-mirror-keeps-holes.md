# A restored mirror kept holes below its progress record

**Found by.** An independent tester of outside evidence.

**Symptom.** One upload failed, the mirror then had an outage, and returned from a snapshot. Its checkpoint became current, but the tiles between the snapshot and the outage stayed missing.

**Cause.** The uploader still assumed the earlier state. The failure had shortened its steps, so it wrote `progress.json` before any checkpoint. That swap succeeded,
because the record was absent before and after the restore, and it vouched for every earlier tile.

**Fix.** The uploader reads the checkpoint before each progress record, and starts again if it has changed. [The scrub](bug-emptied-mirror-keeps-holes.md) covers a restore between those two requests.

**Alternatives and other code.** Discarding the state after each failed record would miss a restore during the first step. The checkpoint's own swap has no such gap.

**Cost.** One read per step of a long upload.

**Test.** `TestRestoreBeforeTheFirstStepLeavesNoGap` failed before.
