# Operator procedures in the fault harness

## Problem

The harness drew only machine faults, on logs that started empty. A short run sealed no segment, so its bit flips and restores
never reached a segment or an index run, and no run used an operator command. That is why it missed the [losses after rolling restores](readiness.md).

## Design

Each shard now starts with imported segments, which takes seconds instead of 22 s of peak load for each. `fsck` runs after every round, because the history
check reads only one copy of each tile. The procedures are a separate list of kinds, so existing seeds keep their plans in the end-to-end tests.

A command must succeed unless it lacks a spare host or runs beside another fault. The first version expected every drain on four nodes to
succeed; that of a lock node is rightly refused, because only three nodes have that role.

Twenty procedures on four nodes at 100/s passed, with 14,222 verified receipts.

## The unexplained `fsck` problem

One of 48 earlier runs of `fsck` had reported one problem after flapping partitions on five nodes, and its message was lost.

Sixteen flapping partitions on five nodes, at 300/s with 20 segments in each of two shards, gave 20 clean runs of `fsck`, each started as soon as all nodes were ready.
Another 38 runs, limited to 6 s each, were made during the partitions. Of the 14 that finished, one reported a single problem: `write set member ...: entries are not published on this
member`. It coincided with the start of a partition, so the report was true, and the check after that round was clean.

A member that trails the checkpoint for 5 s thus gives the same symptom, and so does an index replica that needs over 10 s to catch up. Both reports are true.

Two false reports were then reproduced in `internal/storage/operations_test.go`. The first release had the same code, and each gives one problem that a repetition does not.

| State | Report | Fix |
|---|---|---|
| A surplus copy is being removed. | `segment 0 ... is being removed` | That copy is ignored. Too few remaining copies are still reported. |
| A node takes over 1 s to answer, the handshake included. | `context deadline exceeded` | The second pass waits for 10 s. |

The first fits the lost case best: a long partition creates surplus copies, and their removal begins when the node returns, just as `fsck` did. Without the message, that is no proof.

## Commands beside a second fault

Those twenty procedures ran where f is 1, so none had met another fault, and `recover` always had its round to itself. It now shares one too.
Forty faults on six nodes at 60/s passed, with 24,296 verified receipts and a clean `fsck` after each of 26 rounds. Ten rounds had a command beside a second fault or command.

The first run failed in the harness: it took an answer of the admin port to mean that a node accepts commands, which was 3 s early on a busy disk. It now waits for the boot ID.
