# `apply` put a cluster on two locks

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After `external_lock` was added or deleted, the first node stayed `recovering`.
- **Cause:** No check compared the kind of lock.
- **Fix:** The change is refused while the cluster answers.
- **Elsewhere:** New endpoints are still accepted, because they may name the same etcd.
- **Cost:** None for other changes.
- **Test:** `TestApplyRefusesAnotherLockAndADeletedShard`.
