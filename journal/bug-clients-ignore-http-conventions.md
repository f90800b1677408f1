# The client commands retried by two rules, read no browser's list, and missed a dead CDN

**Retries.** `submit` read `Retry-After` only as seconds below 65,536, and otherwise retried four times a second. The reader of tiles, which `get-entry`, `monitor` and `import` use, ignored the field,
and repeated a 401 or a certificate error for 30 s. `httpclient.Retry` now serves all: both forms of the field, backoff from 0.25 to 4 s with jitter, and one list of permanent failures. A delay that exceeds the command's timeout ends it at once,
with that delay in the error. The monitor postpones its next round, by at most 5 minutes so that a wrong field cannot end the checks.

**Log lists** (certificate-transparency-go, issue 1669). A version 3 list was taken for one log's metadata. Its `tiled_logs` are now read. With `--url`, the first design mapped every log to that node,
where another operator's `2027h1` would have been submitted to the node's shard and failed on its key. So the node's operator list selects the logs, and a name that two logs share is an error.

**The announced prefix.** `--url` replaced the monitoring prefix, so nothing checked a CDN. It is now one more endpoint, which follows the metadata.
Checking it also when it equals the submission prefix was rejected: that name does not resolve for `tilelog dev`, and points to another server before a cutover.

**Tests.** `TestRetryAfterHasSecondsOrADate`, `TestRetryBacksOffAndObeysRetryAfter`, `TestSourceRepeatsNoRequestThatTheServerForbids`, `TestCatalogIsReadFromABrowsersLogList`, `TestMonitorChecksTheAnnouncedMonitoringPrefix`.
