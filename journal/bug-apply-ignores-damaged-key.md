# `apply` did not repair a damaged log key

**Found by** an independent tester of the operator's tools, who truncated a key on one host. `apply` reported no change, and the node could not start again.

**Cause.** The description of a bundle gave every private key the same text, because an encrypted key's bytes differ in each run.

**Fix.** A key that does not parse, or whose age armor is broken, has another description, so `apply` installs the bundle. The public key must still match.

**Limit.** The command on the host has no age identity, so it misses a changed character inside intact armor.

**Elsewhere.** All other files are described by their hash or content.

**Test.** `TestSummaryShowsADamagedKey`, whose descriptions were equal without the fix. `TestSummaryShowsDamageInsideTheArmor` is an expected failure.
