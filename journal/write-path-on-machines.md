# The write path on separate machines

## Question

One 32-core machine cannot hold twenty 4-core nodes and their clients, and its loopback has no latency. Do five 4-core machines carry 45,000/s on
one shard, and twenty 100,000/s? If not, which phase grows first, and on which machines?

The first run on five machines preceded the batch signer and lasted 10 s a step. What rate do they hold for 60 s with the finished path?

A quiet host then left 39% of their time idle at 30,000/s. Does it carry 45,000/s?
