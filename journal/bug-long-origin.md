# The witness code against tlog-cosignature v1.1.0

**The origin's length.** An origin and a cosigner's name have at most 255 bytes, because ML-DSA-44 signs them with a length of one byte. Any length was accepted, and with outside evidence every signature for it would have failed.
A new shard's origin is now refused, as is a node's file with a long origin and outside evidence, or a long witness name. An existing shard without outside evidence keeps working, since its origin cannot change.
`TestOriginHasAtMost255Bytes` covers these.

**The probe.** Checkpoint cosignatures must never decrease in size, and the probe signs the empty tree after larger ones. But its timestamp is 0, and the signed structure is then that of a subtree cosignature,
which states consistency and nothing about the latest tree. So the probe stays. A current timestamp would break the rule, and `TestProbeStatesNoLatestTree` prevents that.
Probing with a real checkpoint was rejected again: a cold start has none that it can trust, and a creation has none at all.
