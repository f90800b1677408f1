# Valid chains got a final 400 for 15 minutes after a failed first CCADB fetch

- **Found by:** A review of the roots, and confirmed by a test of the public handler.
- **Cause:** A failed fetch counted as an empty report, and the next came after the usual interval.
- **Fix:** A shared record shows that some node has read a report's URL. Until each configured report has one, an unknown root gets 503, and the nodes retry after 1 s to 30 s. Known roots get receipts meanwhile.
- **Rejected:** Refusing every submission would let an outside server stop a new log. A flag in one process would give 503 after each restart during an outage of CCADB.
- **Cost:** One record per URL. While a report has been unreachable since the installation, the upgrade or a change of its URL, invalid chains get 503 too.
- **Test:** `TestUnknownRootIsRetryableUntilTheFirstCCADBReport`.
