# Open: an import refuses some malformed precertificates that TesseraCT logs

**Found by** an independent tester of the lenient comparison: 9 of 102 encodings that TesseraCT logged count as damaged. One that arrives during a cutover leaves the source fenced and the shard uncreated. f1036ee imported the first kind.

**Cause,** by reading. Neither parser reproduces the logged bytes if the signature algorithm has an element after its parameters. The lenient one also fails for a precertificate
with trailing bytes whose signing certificate it cannot parse, such as one with a UUID as a policy.

**Not tried yet.** The check stays, because damaged entries were imported without it, and these cases need an unusual CA. It has no override, and no test shows this bug yet.
