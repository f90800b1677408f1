# `status` did not name an external lock's NOSPACE alarm

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** etcd 3.4 kept its alarm after the space was freed. Commits continued and `status` was healthy, but a restarted node never served.
- **Cause:** `status` only read from the lock.
- **Fix:** It lists an external lock's alarms, and gives the commands that clear them. The embedded lock [clears its own](bug-lock-space-alarm-persists.md).
- **Elsewhere:** The status page at first did not ask, and now does.
- **Cost:** One more call to an external lock for each refresh of the page.
- **Test:** `TestStatusNamesAnAlarmOfTheExternalLock`. It failed for the page with "/overview.json of n1 lacks NOSPACE".
