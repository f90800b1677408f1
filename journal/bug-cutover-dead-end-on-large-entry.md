# A large entry stopped a cutover after its fence

Found by an independent tester of migration.

**Symptom.** An unsealed entry of 18 MB exceeded the limit of one message, in every repetition.

**Cause.** No length was checked before the fence.

**Fix.** An unsealed entry over 12 MiB is refused before the fence, with the tree size from which it is in a segment.

That check first missed the entries that the source had committed but not published. The fence of TesseraCT now verifies them while it holds the source's locks, and
that of `--source-key` before it renames the key. So any entry that cannot be imported, also a damaged one, leaves the source unfenced.

**Related code, cost and limits.** The same work was done after the fence before. Sunlight's fence is one SQL statement, so its staged entries are still read after it. None can reach the limit:
Sunlight's `Handler` (`internal/ctlog/http.go`) limits a request to 128 KiB.

**Test.** `TestCutoverChecksEntryLengthBeforeFence`, `TestCutoverChecksUnpublishedEntryLengthBeforeFence`, `TestCutoverImportsLongestTailEntry`.
