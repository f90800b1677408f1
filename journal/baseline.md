# Baseline

Commit `30fb1f0` is the first on which three nodes log real chains and fail over under peak load. Later versions are
measured against it with:

```sh
tilelog-harness benchmark --binary PATH --server-cpus 0-3 --client-cpus 4-7 --key-types rsa2048,p256
```

One run on an 8-core AMD EPYC virtual machine with other tenants. All three nodes share 4 cores; CPU is their sum.

| Load | Issuer | Receipts/s | p50 / p99 ms | CPU µs per receipt |
|---|---|---|---|---|
| 3,000/s | RSA-2048 | 3,004 | 27.7 / 134.6 | 1,116 |
| 3,000/s | P-256 | 2,996 | 22.7 / 61.7 | 1,150 |
| saturation | RSA-2048 | 7,682 | 61.7 / 143.0 | 488 |
| saturation | P-256 | 7,039 | 68.2 / 148.8 | 544 |

Write gap, median / worst of 3: 0.31 / 0.44 s after a kill, 0.73 / 0.87 s after a pause. Idle: 0.52 cores.

P-384 is left out because 4 cores cannot verify 3,000 such signatures a second: a run a few commits earlier saturated at
2,455 receipts/s and 1,618 µs each.

`tilelog-harness failover` (5 minutes at 3,000/s, 10 kills and 10 pauses of the sequencer): 904,263 receipts, no final
error, longest write gap 0.80 s, history verified.

Machines of the same type differed by up to 1.5 times, so only alternating runs on one machine compare. See [speed](speed.md).
