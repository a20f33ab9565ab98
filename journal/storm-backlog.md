# What waits while a node has a backlog

## Problem

[Restarted calls on starved nodes](storm-priorities.md) froze for 19 s at p99, and for 33 s after a reboot of all nodes. The blackout's save gap was 13-16 s, and the nodes used 7-10% more CPU in a flap than cea17701.
A starved process runs for 4 ms and then waits for 90 ms. The runtime preempts its goroutine each time, so one turn of the node goroutine takes about 0.35 s, and a Raft round 1.2 s.

## Causes

Each was found in the nodes' logs or in a call's timeline. Causes 1 to 4 were measured only together.

1. **Confirmations of leadership were serial, twice.** A read waited for the shard's previous ReadIndex round, and a shard for its previous confirmation. One took 2.5 s, so the 3.5 s endorsements lapsed, and rejoins
   waited 6 to 9 s in an idle queue. Both now overlap. A longer lease would have needed a registry format.
2. **A starting node accepted peers before its elections.** It idles between their steps, which counted as spare CPU. Handshakes took 19% of the first 5 s, and the last leader came 8 s after the start; now it comes after 2 to 3 s.
   A backlog of 16 connections waits for a leader of every shard, for at most 6 s.
3. **Working calls competed with frozen ones.** Their handshakes waited only for other handshakes, and saves only after 3 s of overload. Both now wait while the median delay is 50 ms, for at most 8 and 4 s.
4. **A starved node counted as lightly loaded,** because it receives little CPU time. With several threads it then collected garbage twice as often, and with one, collection took 12%. It now lets the heap grow by at least 64 MB.
5. **A starting node had too few sockets to state its delay,** so the long lease came 4 s late. Waiting connections now count. On 0.21 core the median freeze was 25.5 and 18.9 s before, and 18.3 and 16.3 s after. Those two runs
   also deferred the dials of calls with a stalled file, which barely changed the number of urgent handshakes and was dropped.
6. **A shed peer did not learn that the registry had returned.** With its backoff and an outdated list of isolated regions, one had no socket for 13 s more. The node now sends a welcome on the kept socket. Resuming that socket would
   save a handshake, but the peer has ignored its messages meanwhile.
7. **Each shard confirmed at its own phase,** with its own packets. They now share the wall clock. Five idle nodes used 13% and 7% more than cea17701 in two simultaneous runs, and now use 3% more.

## Results

978e3fca and this change alternated on five shared cores. `storm.sh` was shortened to 10 s before the fault and 37 s after it. Cells list seeds 801-803, or 801-802. A figure in parentheses is of a run whose generator lagged
by over 50 ms, mostly while the hypervisor stole CPU time. The twelve runs on 0.21 core violated no invariant.

| Restarted calls | Build | Median freeze, s | p99, s | Connections for each replaced socket |
|---|---|---|---|---|
| Rejoin, 0.21 core | 978e3fca | 19.7, 7.1, (6.6) | 21.9, 11.6, (13.0) | 3.7, 2.8, (2.9) |
| | New | 4.8, 5.1, (12.1) | 9.6, 9.2, (14.6) | 2.5, 2.6, (2.4) |
| Cold restart, 0.21 core | 978e3fca | 30.3, (24.7), (35.3) | 33.0, (31.9), (37.0) | 2.8, (3.1), (3.1) |
| | New | 20.5, 15.8, (18.7) | 24.0, 19.1, (20.6) | 2.9, 2.3, (2.5) |
| Cold restart, 0.29 core | 978e3fca | 20.7, 23.2 | 23.0, 24.9 | 2.3, 2.4 |
| | New | 14.1, (17.1) | 16.9, (19.5) | 1.9, (2.5) |

The blackout ran with 430 sessions and three nodes, shortened to 56 s, with 20 admissions/s. Two nodes are down for 8 s, and the registry answers 1.2 s after that, so no save gap can be much under 10 s.

| Seeds 31, 801, 802 | Without cause 6 fixed | With it |
|---|---|---|
| p99 save gap, s | 15.6, 11.2, 13.4 | 11.6, 11.2, 12.1 |
| p99 join, s | 2.3, 2.5, 3.1 | 2.8, 1.8, 2.8 |

## What failed

- **The leases after a kill had no defect.** On a quiet host both builds keep 95.6-96.4% with 6,000 or 8,000 sessions, and the flap's offline peers are probably most of the rest. The same load took 0.35 to 0.7 core from one minute to the
  next, so the earlier 88% was probably a slower host. With 8,000 sessions on 0.6 core, both miss: 87% before and 92% after in one simultaneous pair, and 76% in a slower minute.
- **Holding saves whenever connections wait** kept 75% of the leases against 76%. Removed.
- **Fewer repetitions of a forward** would avoid some duplicate commands, but applying all commands is 6% of a storm's profile. Not kept.
- **Half the CPU.** Simultaneously with cea17701, 5,000 sessions take 6% less, and 800 the same. The profile of 16,000 is flat: 24% for the peers' sockets, 12% for the mesh, 9% each for applying commands,
  allocation and collection, 8% for the log and 5% for the runtime's monitor thread. System calls are 26% of all that. Only fewer reports, pongs or saves would halve it.

## What remains

- Frozen calls need about 500 handshakes in a cold restart, where 316 would do. On 0.21 core those and the start itself take 5 s.
- A successor waits 3.5 s for a long lease even after a voluntary transfer of the admission shard. That may explain the blackout's slowest joins at larger sizes; it did not occur at this one.
