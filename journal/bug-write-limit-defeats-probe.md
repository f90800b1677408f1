# A limit of one write per key and second defeated the mirror's probe

**Found by.** An independent tester of outside evidence, with a proxy that imposes the limit. No real service with it was tested.

**Symptom.** The mirror received nothing, and a cold start never ended.

**Cause.** The probe of conditional writes writes one key four times. The client library's attempts span less than a second, and each failure restarted the probe.

**Fix.** A write of the probe that gets 429 or `SlowDown` is repeated after 1 to 2 s, up to nine times. The delay is random, because all nodes probe the same key as they start.

**Alternatives and other code.** That filled the mirror, but ended no cold start. The first wrong guess was too few repetitions. In fact the slow probe interrupted the first claim, and
every later attempt then made two claims in succession, of which the second was refused. A claim now has the same repetition.
The other mutable objects are written about once a second, and their failures discard no progress.

**Cost.** None for other services. With the limit, a cold start waits about 10 s for the three probes.

**Tests.** `TestProbeWaitsForALimitOnWritesPerKey` and `TestSecondClaimWaitsForALimitOnWritesPerKey` failed before.
