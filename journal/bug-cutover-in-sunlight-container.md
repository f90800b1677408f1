# A cutover in Sunlight's container could not be repeated

- **Found by:** An independent tester of [the check of Sunlight's exit](bug-cutover-accepts-synchronized-copy.md), which had caused it. Sunlight was a mock.
- **Symptom:** The fence ended the container, and with it the command. The repetition on the host waited 30 s for process 1, and then called the database a replica. Neither log served.
- **Cause:** The marker had process IDs without their namespace. An ID that is absent elsewhere would also have counted as an exit.
- **Fix:** The marker names the boot and the PID namespace, and records the exit once it is seen. In another namespace or boot, a repetition without that record requires that nothing writes the database for 5 s.
  A writer with ID 1 is refused before the fence.
- **Cost:** In that case, another writer of the database, such as a backup tool, must be stopped for the repetition.
- **Test:** `TestRepetitionIgnoresProcessIDsOfAnotherNamespace`.
