# HAProxy refused fresh certificates because the nodes refused old ones

**Found by** an independent tester of connectors. While the nodes shed a CA's backfill, 276 of its 600 fresh certificates got a receipt, against 572 without HAProxy's rules. No release had them.

**Cause.** HAProxy refused a whole flow once the nodes refused a third of it. It cannot see a submission's priority.

**Fix.** The rule is gone. [Its measurements](outage-recovery.md#haproxy) had shown fewer refusals at the nodes, but no clear gain in lost issuance.

**Elsewhere.** The two other rules ignore priorities too, but only beyond 500 pending submissions.

**Test.** `TestHAProxyLeavesPrioritiesToTheNodes` failed before. It replaces the test of the rule.
