# A resubmitted precertificate got the index of its other encoding

**Found by** an independent tester of the frontend, in the search for imported encodings, which no release had. A CA logged one precertificate in two encodings, and resubmitted the first at once.

**Cause.** The other encodings were searched above the index's watermark, but the entry's own key was left to the sequencer, which comes later.

**Fix.** That search starts with the entry's own key.

**Test.** `TestPrecertificateKeepsItsIndexBesideAnotherEncoding` failed before.
