# Status was healthy while most reads got 429

- **Found by** an independent tester of the status page, in a browser.
- **Symptom.** With `client_limits` exceeded, the headline was `healthy` while 91% of reads got 429. Limited submissions were
  "rejected" in the finding and "refused" in the plot.
- **Cause.** `isRefusal` named one of the two causes of status 429.
- **Fix.** Every 429 is a refusal, as in the manual and the plot. The finding is advisory, so a client cannot block a procedure.
- **Elsewhere.** The critical alerts count only 503, and are unchanged.
- **Cost.** None.
- **Test.** `TestRateLimitedRequestsAreRefusals`.
