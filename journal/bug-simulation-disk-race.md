# The simulation's disk had a data race

**Found by** CI, whose race detector failed `TestCreateRefusesWhileFilesOfOverFHostsLackTheShard`. 300 runs without the detector passed.

**Cause.** A starting host writes its shards' snapshots concurrently, and each write stored the host's fault countdown, even if none was set. Only simulations with several shards were affected, and none of them sets a countdown.

**Fix.** Without a countdown, a write stores nothing. The test then passed 40 of 40 runs under the detector.
