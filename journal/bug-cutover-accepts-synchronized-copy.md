# A cutover accepted a continuously synchronized copy of the source

Found by the developers, as the remainder of [the recent copy](bug-cutover-accepts-recent-copy.md).

**Symptom.** A directory whose checkpoint followed the original's was fenced and imported. The original stayed unfenced.

**Cause.** The check read only file contents, which a synchronization reproduces.

**Fix.** While it waits for a checkpoint, the cutover also polls `F_GETLK` until another process holds a lock on the files that it will fence. TesseraCT locks `.state/publish.lock`
at each publication attempt. By its source code, Sunlight keeps an SQLite connection open, which holds a lock. A file copy takes no lock.

**Failed attempt.** A tester passed the first version with `rsync --link-dest`, whose copy shares the lock file's inode. A lock file with several hard links is now refused, and so is a symbolic link at `publish.lock`
(`TestLinkToLockFileIsNotTakenForTheSource`). That also refuses an original with such a backup, until the other links are deleted.
The same tester passed it with a second cutover, whose `sqlite3` briefly locked the copy. One process must now be seen with Sunlight's lock at two times 1 s apart (`TestOneReadOfTheDatabaseIsNotTakenForTheSource`).

**Rejected.** Watching for further checkpoints after the fence would stop submissions for as long as the unknown interval of the synchronization.

**Related code, cost and limits.** The poll uses part of a core while it lasts. It was run against TesseraCT and the `sqlite3` program, but not against Sunlight. **Still open:** a replica that a database tool keeps open holds the same lock as Sunlight. `TestOpenReplicaIsNotTakenForTheSource` is an expected failure.

**Test.** `TestCutoverRefusesSynchronizedCopy`, `TestSynchronizedCopyIsNotTakenForTheSource`.

**No fix is possible** for a read-only import without a fence whose source runs but never republishes. That import has only the published objects, and they are the same bytes for a stopped source
and for one that logs its next entry after the import. The shard signs no checkpoint of its own, so it serves a prefix of the source.
`TestObservationDetectsRunningSourceThatNeverRepublishes` is an expected failure.
