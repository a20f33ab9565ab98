# What a starved cluster does first

## Problem

After [the storm stopped feeding itself](no-storm.md), restarted calls on starved nodes still froze for 20 s, and for 53 s if all nodes had rebooted.
Those runs had a lagging generator, and one had ended with 131 degraded calls. This time the nodes' logs and the calls' timelines were kept.

## Causes

1. **Leaders stepped down by themselves.** Raft counts the quorum timeout in eight heartbeats, and on a starved node every tick is one. The followers' election
   timeout had grown to 39 ticks. So a node gave up its shards together, and they had no leader for 7 to 9 s. This fits the 131 calls, whose named ones were in
   three shards, and it explains what the earlier fix left open: why those shards needed an election at all. That run cannot be replayed.
   A leader now stretches its quorum timeout as far as the election timeout.
2. **The mesh's handshakes timed out at a cold start.** A node counted as loaded only from 100 sockets, so they had 1 s, behind the peers' handshakes. A run had
   37 failed connections, and its leaders came after 10 to 14 s. A node is now presumed starved until five ticks are prompt, and while it is, it elects before it accepts.
3. **Frozen calls waited behind working ones,** of which there are four times as many. A Go peer whose media flows now says so by ALPN, and the node
   moves its connection from the kernel's backlog to a second queue.
4. **A relay never got the reservations of a new leader** if the confirmation of its leadership took over 1 s, because each retry began again. Found by reading.
5. **The ladder's deadlines ignored the node's delay,** although a new path's descriptions cross three nodes each way. Found by reading.
6. **Each `UNAVAILABLE` caused a dial,** also when the node had said that it was slow.
7. **Admissions stop when a confirmation takes half of the 3.5 s endorsement lease.** The nodes then also rotated through the shards every 6 s. They now wait up to 16 s longer.

## Results

`storm.sh` with four workers, shortened to 12 s before the fault and 37 s after it, so a freeze of 36 or 37 s means no recovery. Four storms ran at once on a 32-core virtual
machine. Rows 1 and 2 alternated, and so did rows 3 and 4; row 3 is row 2 on a later main. Cells are the median (range) of three runs. The generator's p99 lag was under 50 ms,
except in three cold restarts of row 1 (up to 90 ms). Causes 1 to 5 were not measured apart.

| 18 busy loops, 0.29 core | Rejoin: median freeze, s | p99, s | Connections | Cold restart: median freeze, s | Connections |
|---|---|---|---|---|---|
| Before | 16 (15-16) | 25 (24-34) | 1,790 (1,740-1,810) | 29 (26-36) | 5,300 (5,200-7,800) |
| Causes 1 to 5 | 13 (11-21) | 18 (14-24) | 1,750 (1,170-2,240) | 26 (26-29) | 4,500 (4,100-5,000) |
| The same | 14 (10-14) | 16 (15-25) | 1,340 (1,140-1,400) | 30 (29-36) | 4,400 (3,900-6,500) |
| All | 14 (12-14) | 19 (18-23) | 1,410 (1,230-1,440) | 28 (25-31) | 4,200 (4,100-4,900) |

| 26 busy loops, 0.21 core | Rejoin: median freeze, s | Connections | Cold restart: median freeze, s | Connections |
|---|---|---|---|---|
| Before | 34 (24-36) | 2,590 (2,260-3,280) | 36 | 7,200 (7,100-9,400) |
| Causes 1 to 5 | 27 (21-36) | 2,220 (1,880-2,680) | 34 (33-36) | 6,700 (6,000-7,400) |
| The same | 29 (25-36) | 2,710 (2,020-2,870) | 36 | 7,600 (6,400-10,100) |
| All | 29 (16-36) | 1,280 (1,240-1,360) | 36 | 7,200 (6,900-7,300) |

Leaders were lost in five of the six rejoin storms before, and in none of the 18 after. Mesh connections failed in five of six cold restarts before, and in none after.
Causes 6 and 7 halve the connections of the harder rejoin storm, and show no gain in the freeze. The cold restart's freeze is within the noise, and leaders still change in it.
The longest wait of a rejoin with 26 loops is for its admission, and in a cold restart equally for a socket and for commits.

## What failed

- **The ALPN protocol was not sent at first.** `net/http` clears the list for an upgrade request. Only a test of the negotiated protocol showed it.
- **A leader that has stepped down could campaign at once.** That was built, but after the first change it steps down no earlier than its followers campaign. Removed.
- **A retry-after before TLS** was rejected again. A refusal costs the peer another connection, and a second queue costs none.
- **The overload hold was blamed** for the refusals of new sessions in a regional blackout at 40,000 sessions. But an overloaded node asks for 10 s, and those joins took at most 7 s,
  so they were redirected, as a full node does. One region's three nodes had about 17,000 sockets each, and the reservations of flapped peers. Reservations now count
  only in a nearly full cluster. That cause is inferred, and the run was not repeated.

## One socket

It was not built in the SDK. [The best case](one-socket.md) saves 15% of the steady CPU. It would not help the calls that miss here: a restarted
peer has no route to tunnel through, so it and its expert need their sockets. The working calls' handshakes, which it would save, now wait behind theirs.

## What remains

- The endorsement lease is also the pause of admissions after the loss of their shard, so it cannot simply be longer. A lease that grows with the nodes' delay, like the long lease, is the next step.
- A browser cannot set ALPN, so all of its handshakes count as urgent.
- The steady CPU did not change. A profile of 9,000 sessions, with some still joining, is flat: 26% for the peers' sockets with their TLS and the gateway, 9% handshakes, 9% the leaders,
  8% applying commands, 8% garbage collection, 7% the runtime's monitor thread, 7% the log, 10% the mesh. No local change reaches a tenth. Half needs fewer saves and reports, which the save gap and the lease forbid.
- A report that is read after its lease proves nothing about the present. No rule of the leader can call that session healthy without also calling a frozen one so.
