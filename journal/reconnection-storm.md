# A reconnection storm that fed itself

## Problem

40,000 sessions ran against production nodes with TLS on 42 machines, with a flap of 8,000 every 45 s and one node fault
in each. Power loss on two nodes, an empty disk, an old disk and a paused leader left p99 excess freeze at 0.7 to 1.1 s.
Then one zone was cut off for 15 s, and the cluster never recovered. Four minutes later 7,600 sessions were degraded,
peers were opening 1,000 to 6,000 sockets a second, and when a third of the relays failed, 4,342 sessions stayed frozen.

No test on one machine had shown this. Those runs have no TLS toward peers, and the simulation has no CPU limit.

## Causes

1. **Replies starved.** The nodes logged about 600 timeouts a minute on the mesh channel that carries replies to
   gateways, and almost none on the others. Each reply took the gateway's mutex, as did each of 6,700 socket goroutines.
   Under contention a mutex serves waiters in turn, so the 11 goroutines with all the replies got 11 turns in thousands.
   The Raft goroutine took the same mutex at each leader change. This is inferred from the logs and the code; no profile
   was taken during the collapse.
2. **Healthy peers reconnected.** A pong 350 ms late made any peer dial another node, a TLS handshake each time, although
   its video was flowing.
3. **Peers that only lacked the registry's confirmation** kept signaling each other every 400 ms.
4. **Each new leader restarted an attempt's 30 s deadline**, so 200 attempts stayed open for over 60 s: invariant 3.

## Changes

| Change | Alternative rejected |
|---|---|
| Gateway calls are queued, with at most 512 from sockets ahead of a reply. An idle gateway still runs a call on the caller's goroutine | A dedicated goroutine costs a wake-up per message in steady state |
| While media flows, a peer waits 2 to 16 s longer before it replaces a socket, and dials every 2 s. A stall removes the wait at once | A longer timeout for everyone delays real recoveries |
| A peer with sustained evidence sends no presence signals | |
| A new leader continues the deadline from the attempt's start | |

The four were made together, so their separate gains are unknown.

## Result

| Fault during the flap | Before | After |
|---|---|---|
| Zone cut off for 15 s | Thousands degraded for the rest of the run | All but one session healthy 5 s after the partition ended |
| Power loss on all signaling nodes | 7,355 degraded 30 s after the restart | All but one healthy 14 s after the restart |
| A third of the relays lost | 4,342 sessions frozen after 50 s | All healthy after 18 s, at the full admission rate |

The last two "before" figures include the collapse that the partition had started. The first run's generator was also
overloaded by its own TLS handshakes (lag p99 185 ms); the run after the changes was valid (44 ms). A run in between,
whose faults came 9 s late because of a timing error, also showed no collapse but was invalid for lag (202 ms).

The first run also reported 1,108 violations of invariant 2. They were false: the recorder dropped the sender's reports
of an offer that the registry had not yet committed.
