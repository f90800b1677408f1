# A node crashed when the lock's leader removed it

**Found by** an independent tester of the core: a follower's peer port was cut for 12 s, and it died of a nil dereference in bbolt.

**Cause.** A removed etcd server stops by itself and closes its database. A serializable read does not check for that. f1036ee polled the roots with linearizable reads, and did not crash in that case.

**Fix.** Every transaction runs in a goroutine that etcd awaits before it closes the database. Checking for the stop before the call would have left a race.

**Elsewhere.** The only other direct access reads the revision from memory.

**Test.** `TestSerializableReadOfStoppedMemberIsRefused` failed before.
