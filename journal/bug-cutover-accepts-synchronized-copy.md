# A cutover accepted a continuously synchronized copy of the source

Found by the developers, as the remainder of [the recent copy](bug-cutover-accepts-recent-copy.md).

**Symptom.** A directory whose checkpoint followed the original's was fenced and imported. The original stayed unfenced.

**Cause.** The check read only file contents, which a synchronization reproduces.

**Fix.** While it waits for a checkpoint, the cutover also polls `F_GETLK` until another process holds a lock on the files that it will fence. TesseraCT locks `.state/publish.lock`
at each publication attempt. By its source code, Sunlight keeps an SQLite connection open, which holds a lock. A file copy takes no lock.

**Failed attempt.** A tester passed the first version with `rsync --link-dest`, whose copy shares the lock file's inode. A lock file with several hard links is now refused, and so is a symbolic link at `publish.lock`
(`TestLinkToLockFileIsNotTakenForTheSource`). That also refuses an original with such a backup, until the other links are deleted.
The same tester passed it with a second cutover, whose `sqlite3` briefly locked the copy. One process must now be seen with Sunlight's lock at two times 1 s apart (`TestOneReadOfTheDatabaseIsNotTakenForTheSource`).

That still accepted a replica that a database tool kept open.

**Second fix, for Sunlight.** The cutover now looks for SQLite's write lock, in the `-shm` file, which a reader does not hold. A tool that writes a replica does hold it, so
one of the writers must also exit within 30 s of the fence, as Sunlight does by its source code. Otherwise the cutover fails before the cluster signs. The marker lists the writers, so an interrupted
cutover does not skip that check when it is repeated. Any writer's exit counts, because a backup tool or another Sunlight may write the original too.

**Rejected.** Watching for further checkpoints after the fence would stop submissions for as long as the unknown interval of the synchronization.

**Related code, cost and limits.** The poll uses part of a core while it lasts. It was run against TesseraCT and the `sqlite3` program, but not against Sunlight. A cutover of Sunlight watches the writers for 5 s before the fence, and stops submissions until Sunlight has exited, which by its source code
takes up to 11 s. The command must see Sunlight's process ID. A replica still passes if a process that has written it for over a second happens to exit in those 30 s (`TestReplicaWhoseWriterExitsIsNotTakenForTheSource`, an expected failure).

**Test.** `TestCutoverRefusesSynchronizedCopy`, `TestSynchronizedCopyIsNotTakenForTheSource`, `TestOpenReplicaIsNotTakenForTheSource`, `TestWrittenReplicaIsNotTakenForTheSource`.

**A read-only import without a fence** accepted a source that runs but never republishes, as TesseraCT can be configured to. If the source is its directory, the import now
watches `publish.lock` with inotify for `--min-checkpoint-age`, and fails if a process opens it for writing (`TestObservationDetectsRunningTesseraCTThatNeverRepublishes`). That wait is its cost.
The first version polled the lock, and only during the observation, which takes 5 s for an old checkpoint. An independent tester passed it in 4 of 4 runs.

**Still open** through a URL, a bucket or a network file system. That import has only the published objects, and they are the same bytes for a stopped source
and for one that logs its next entry after the import. The shard signs no checkpoint of its own, so it serves a prefix of the source: no two checkpoints conflict, but it lacks the source's later receipts.
A request to the submission URL was rejected: silence there proves nothing, and an answer may come from a read-only log, or in a rebuild from the cluster itself.
Requiring `--source-address` was rejected too, because the machine of a lost log refuses no connection.
`TestObservationDetectsRunningSourceThatNeverRepublishes` is an expected failure.
