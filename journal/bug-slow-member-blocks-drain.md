# A slow member blocked the drain of another

- **Found by:** A review of the write set's changes, and confirmed in the simulation.
- **Symptom:** While one member's appends took 400 ms, another member of a busy shard was still in the write set 30 s after its drain began.
- **Cause:** A change waited until every planned member was within 200 ms of the published head, unless it [added working members](bug-spare-unused-with-two-failed-members.md).
- **Fix:** A replacement does not wait for a member that stays, if that is reachable and not stalled, and the new set has as many current members as the old.
- **Limits:** A new member must still come within 200 ms, and a set that becomes smaller still waits for all.
- **Test:** `TestDrainEndsBesideASlowMemberThatStays`.
