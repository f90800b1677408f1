# Unusable prefixes, a confusing 404, and unreadable rows

- **Found by** an independent tester of the pages, in a browser.
- **Symptom.** A `dev` cluster's index gave `https://` prefixes for a plain HTTP port. `/SHARD` answered `this log has no endpoint ""`.
  At phone width, rows of the errors table were 420 to 600 px high and looked blank.
- **Cause.** Prefixes always had the scheme `https`. Only `/SHARD/` had a route. The samples column could shrink to the width of its heading.
- **Fix.** Without `public_tls`, the index gives a prefix on a loopback address the scheme `http`. Any other host may be a proxy that terminates TLS.
  `/SHARD` serves the index. The column has a minimum width, and the table scrolls.
- **Elsewhere.** The JSON metadata, which is meant for the browsers' log lists, keeps `https`.
- **Cost.** None.
- **Tests.** `TestIndexPageShowsSchemeOfLoopbackListener`, `TestStatusNamesEmptyMemberAndRequiredDisk` (the route) and
  `TestStatusPageMarksEveryFailoverAndFitsNarrowViewport`.
