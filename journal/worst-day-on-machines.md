# The worst day on separate machines

**Question.** Do the goals for failures hold at 24,000/s on five 8-core machines in three sites? The nodes and their clients need about 64 cores, so
one 32-core machine can only run a scaled-down version, in which every node has one or two cores and no link or disk of its own.
