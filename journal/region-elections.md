# The registry across regions

## Problem

The registry's timers assumed round trips of a few milliseconds, and its protection against rolled-back disks assumed that
disks fail one at a time. Between regions, round trips reach 210 ms and all disks of a region can be restored together.

## Elections

Failover after the loss of the leader's region, in virtual time, at round trips of 90, 170 and 210 ms, over 30 seeds:

| Timers | Median | Longest |
|---|---|---|
| Unchanged | Not recorded | 1.465 s |
| Extended by the measured round trip (chosen) | 0.967 s | 1.075 s |

A setting for the timeouts was rejected. It would be wrong after each change of the network, and a cluster in one region would
have to know of it. With measured round trips, such a cluster keeps its timers.

## Rolled-back disks

A starting replica asks the others whether it has forgotten anything. Two replicas that were rolled back together would confirm
each other. So a starting replica of the same region is no witness. Without that rule, the test of a region that returns with old
disks fails.

## Overload detection

A signaling node sheds new sockets when its requests to the leaders take longer than their baseline. After a region's loss,
the baseline was that of a nearer majority, and the first requests on new TCP connections took extra round trips. Nodes that were
almost idle then refused sockets. The detector now tolerates these round trips and resets its baseline.

| p99 join time during the fault, 2,000 sessions, one run each | Before | After |
|---|---|---|
| Region lost | 34.9 s | 2.5 s |
| Region isolated | 32.9 s | 3.5 s |

The simulated tests did not show this, because they have no TCP. It appeared only on machines in three sites.
