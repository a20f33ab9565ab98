# Faults on separate machines

## Problem

Runs of 40,000 full sessions needed 580 cores, and most were invalid because some generator lagged by over 50 ms. Their
histories were judged only inside the workers.

| Option | Result |
|---|---|
| 40,000 full sessions | One valid run, with three faults: p99 of 5.2 s for a partition, 11.3 s for total power loss, and 8.9 s for a third of the relays |
| 1,500 full sessions alone | Not run. The registry and the gateways would be nearly idle |
| 1,500 full sessions beside 38,500 at the protocol level (chosen) | 78 cores, a p99 lag of 3 to 7 ms, and histories for `galewright check`. The flap is only 300 sessions, so its queues are shorter |

## The first run was not the planned one

The script restarted the nodes with the empty and the old disk before the killed processes had released their ports, so
both exited. They stayed down through the pause, the slow disk, the partition, the two sites and the relay loss. The
partition then left some shards without a majority, which cost 14.5 s. Both nodes returned, on those disks, with the
restart after total power loss. No history had a violation. A second run repeated the empty disk, the old disk and the partition.

## Observations

- A partition costs 3.9 s although every shard keeps a majority, probably because a peer tries a cut-off node for 2 s.
- One node always leads three shards and another one, probably because the topology group counts as a leadership.
- A restarted node gets sockets only from peers that reconnect, so its neighbours stay fuller.
