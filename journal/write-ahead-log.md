# The write-ahead log

This is format 1. [The shared journal](shared-journal.md) and [the issuer store](issuer-store.md) replace parts of it.

## Problem

A member holds up to a segment of unsealed entries per shard (65,536 × 2.5 KB, so 1.3 GB for 8 shards), every issuer,
and every segment root. It must drop sealed entries, restart in about a second, and not grow while idle, although an
idle shard writes a head every second (about 20 MB a day). The figures here are calculated, not measured.

## Options

| Option | Cost |
|---|---|
| Tail in memory | 1.3 GB. Rejected: memory holds 96 bytes per entry, and reads go through the page cache. |
| Entries in Pebble | Every byte is written at least twice more by flush and compaction, and is deleted 20 s later. |
| One WAL for all shards | Shares fsyncs, but one idle shard pins every file. |
| Trim by rewriting the remainder | Simple, but rewrites about a whole segment per segment at 30,000 entries/s, on the commit path. |
| **Each file starts with a snapshot that refers to earlier files by extent** | Chosen. |

Only the newest file is replayed, through the same function that verifies live appends, so replay checks the root.
A snapshot copies entries forward if they fill less than a sixteenth of the file being closed, which bounds an idle shard.

Opening always starts a new file and rewrites the last record. That handles a torn append without truncation, and a
record that a failed fsync left readable in the page cache but absent from the disk.

An invalid record marks the directory as damaged only if a valid one follows. A first idea, "any bytes after the invalid
record", would have called a power cut on all machines a rollback: a torn append can leave zeros followed by data.

## Disk faults are crash-only

After a failed write or a checksum mismatch the node restarts itself, and restart already presumes a rollback. The
alternative, repairing in place, would be a second recovery path that is almost never exercised.
