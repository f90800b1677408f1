# An error showed two equal names as different

- **Found by:** A script written from Go's issue 31440, in which a leaf names its issuer with a PrintableString, and the issuer's subject is a UTF8String.
- **Symptom:** `subject "CN=issuer" is not the issuer "CN=issuer" of chain[0]; order the chain from leaf to root`.
- **Cause:** Names are compared as bytes, and printed as text.
- **Fix:** The message names the encoding if the texts are equal. So does `unknown_root`, through an index of the roots by the text of their subjects, and the error for inner and outer signature algorithms, which now names both.
- **Rejected:** Accepting such a chain. The Baseline Requirements demand identical bytes.
- **Test:** `TestErrorsNameADifferenceInEncoding`.
