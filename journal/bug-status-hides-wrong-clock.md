# `status` did not name a wrong clock

- **Found by:** A review of the operator's tools, and confirmed with a node whose clock was five years behind.
- **Cause:** It reported only a write set without enough agreeing clocks. A node whose clock precedes the certificates also refuses every connection, and was just called silent.
- **Fix:** Nodes report their time, and one that is over 15 s from the median of the nodes and the observer is a problem. The TLS alert of a node that rejects the certificate's validity period is explained.
- **Limits:** The status page does not see that alert, and `status` misses it if the node's reset arrives before its own first write, as in most attempts on loopback.
- **Tests:** `TestStatusNamesAWrongClock`, `TestOnlyTheWrongClockIsNamed`, `TestClockThatRejectsCertificatesIsNamed`.
  `TestStatusPageNamesAClockThatRejectsCertificates` is the expected failure for the page, which asks no node that is down.
