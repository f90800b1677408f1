# One root beyond a limit blocked a whole CCADB report

**Found by.** An independent tester of the connectors.

**How it showed.** With one root of 70,400 bytes in the report, none of its roots was added.

**Cause.** The limit was checked for the whole set, after unusable roots had been skipped.

**Fix.** The size is checked when a root is parsed.

**Elsewhere.** A 17th key with one subject failed the report in the same way, and is now skipped with a warning.

**Test.** `TestCCADBRootsBeyondALimitAreSkipped`.
