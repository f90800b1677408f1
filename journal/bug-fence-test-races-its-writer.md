# An expected failure of the Sunlight fence did not always occur

**Found by** CI, in which `TestReplicaWhoseWriterExitsIsNotTakenForTheSource` reported that its bug was gone.

**Cause.** The fixture started a `sqlite3` writer and returned at once. If the fence ran before that process had opened the database, there was no `-shm` file, and the fence refused, as the test asks.
Ten repetitions on a loaded machine showed that error. A real Sunlight has its database open before it serves, so the product is not affected.

**Fix.** `startWriter` waits for the writer's first read. That also covers the other tests that use it.
