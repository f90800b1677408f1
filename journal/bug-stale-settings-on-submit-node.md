# A submit node applied settings of any age

**Found by** an independent tester of the commit path. After 40 s without requests, a valid certificate got a final 400.

**Cause.** A request used the last query's settings, and only then started a refresh.

**Fix.** Settings expire after 2 s, or up to 10 s in clusters of over 100 nodes. They are refreshed in the background from half that age, and before
use after it.

**Rejected or wrong.** The test first passed without the fix, because the background refresh of its first call saw the change.

**Elsewhere.** A failed query also discarded the known settings. They now stay in force without a majority.

**Cost and limits.** The first submission after a pause waits for one query. A node outside the write set can apply the previous settings until they
expire.

**Test.** `TestExpiredSettingsAreReadAgainBeforeUse`.
