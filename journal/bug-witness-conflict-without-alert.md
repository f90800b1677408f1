# A 409 for another root of the same size raised no alert

**Found by.** A tester who read the code; a test then confirmed it.

**Symptom.** With a mock witness that answers so, publishing failed with an ordinary error. The conflict alert and the comparison with the witness's
checkpoint were skipped.

**Cause.** Only 422 and a larger size counted as an inconsistency.

**Fix.** So does a 409 without a size, or with the size that the request had stated.

**Alternatives and other code.** No real witness with that behavior was run.

**Cost.** None.

**Tests.** `TestWitnessConflictAtEqualSizeIsInconsistency`.
