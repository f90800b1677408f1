# The status page misdescribed takeovers and omitted failovers

- **Found by** an independent tester of the status page, in a browser.
- **Symptom.** After 19 s without a majority, "Takeover" was 0.1 s, although its tooltip said that it starts at the detection of the failure.
  With 8 shards, the plots marked only the last two failovers.
- **Cause.** The figure is the duration of the successful attempt. The marks came from the table, which keeps 16 rows.
- **Fix.** The tooltips and the manual now say what is measured, and that "Commit gap" is the whole interruption. The figure is unchanged:
  the successor may have started after the failure, so it has no earlier detection time. The plots keep every failover of their five minutes.
- **Cost.** None.
- **Test.** `TestStatusPageMarksEveryFailoverAndFitsNarrowViewport` covers the marks. The tooltips have no test.
