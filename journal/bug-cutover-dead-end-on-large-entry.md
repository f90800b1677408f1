# A large entry stopped a cutover after its fence

Found by an independent tester of migration.

**Symptom.** An unsealed entry of 18 MB exceeded the limit of one message, in every repetition.

**Cause.** No length was checked before the fence.

**Fix.** An unsealed entry over 12 MiB is refused before the fence, with the tree size from which it is in a segment.

**Related code, cost and limits.** **Still open:** such an entry that the source publishes only after that check. The transport, the copy of a tail and its reads would all need to split entries; that was not attempted.

**Test.** `TestCutoverChecksEntryLengthBeforeFence`, `TestCutoverImportsLongestTailEntry`. `TestCutoverImportsUnpublishedEntryOfAnyLength` is an expected failure.
