# A write outage made a node drop 90% of an address's connections

**Found by** an independent tester of the frontend. With two of three nodes dead and 300 submissions a second, one late request body started the throttle. Submissions, tile reads and
health checks of that address then timed out until the outage ended. No release had the throttle.

**Cause.** For [outages on slow links](connection-throttle.md#an-outage-on-slow-links), a late body counted as saturation, and the outage's own refusals maintained that state.
The first refusals of a stall, after 650 ms, also counted, because a shard was "committing" for 750 ms.

**Fix.** Only a refusal within 375 ms of the shard's last commit counts. The rule for slow links is undone: it helped in a rare case, and broke the promise of refusals in an ordinary one.

**Cost.** Retries that fill slow links can again [prolong an outage](bug-retries-fill-slow-links.md).

**Test.** `TestSheddingDependsOnWhichShardsCommit` had required the rule. It now requires the opposite, and failed before.
