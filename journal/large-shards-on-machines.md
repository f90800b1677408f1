# Two billion entries on separate machines

**Question.** With 100 million real-size entries in one shard and 2 billion minimal ones in another, do receipts, a failover, old duplicates, repair and downloads at 24,000/s
behave as on a small tree? And do the import, `fsck` and downloads grow with the number of machines? The data takes 1 TB with its copies, and the development machine has 40 GB
and one disk, so only separate machines can answer.

**Size.** A machine has 26 GB of disk. A local import measured 73 bytes per copy of a minimal entry, 853 for a real-size one, and 47 in the index: 700 GB of segments and 300 GB of index.
A partition of the large index has 5.9 GB, and twice that during its merge, which leaves about 10 GB of each disk for segments. That needs 69 machines.
