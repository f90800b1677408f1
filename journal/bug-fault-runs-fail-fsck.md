# Fixed: `tilelog-harness faults` failed its first `fsck`

**Symptom.** Every member reported that a WAL file "was replaced while it was open", although none was. Only the harness's nodes did so.

**Cause.** Since 2c5fe64, the check used `os.SameFile`, which is false for any `FileInfo` that package `os` did not create. The harness injects
disk faults through Pebble's file system, which wraps it.

**Fix.** The check compares the device and inode numbers. `TestOnlyAReplacedFileCountsAsReplaced` covers it.
