# An import or a repair raised `TilelogDiskFullWithin30Days`

- **Found by:** A review of the alerts.
- **Symptom:** In a rule test, the alert fired during a transfer of 8 hours, and 6 hours after its end.
- **Cause:** The forecast extended the last day's trend, including a transfer that ends.
- **Fix:** The alert omits a node whose segment count has changed by over twice the growth of all trees in that day.
- **Rejected:** A shorter window would follow the daily cycle of the load, and still fire during a long import.
- **Cost and limits:** Such a node has no forecast for a day; `TilelogDiskAlmostFull` remains. A smaller transfer can still raise it, above all in a large cluster, where each node holds a small share of the growth.
- **Test:** "a repair or an import fills the disk, and then stops" in `deploy/alerts_test.yml`.
