# The write path on separate machines

## Question

One 32-core machine cannot hold twenty 4-core nodes and their clients, and its loopback has no latency. Do five 4-core machines carry 45,000/s on
one shard, and twenty 100,000/s? If not, which phase grows first, and on which machines?
