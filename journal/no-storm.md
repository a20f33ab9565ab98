# Reconnection that does not feed itself

## Problem

800 calls ran on five one-thread nodes that shared a CPU with busy loops. 40% lost their link for 6 s and changed address, and 20% restarted for 3 s.
The restarted calls froze for 70-85 s, and the nodes accepted 45,000 connections to replace 480 sockets. [At 40,000 sessions](where-the-time-goes.md),
handshakes were 41% of the nodes' CPU, one node had 16,000 goroutines in `acquireThread`, and the busiest used 2.2 of its 4 cores.

## Causes, in the order in which they were found

`acquireThread` was first taken for Go's limit on name lookups. It is this project's own semaphore for key exchanges.

1. **Handshakes had half of the threads,** and a ClientHello queued again after each read, for up to 2 s each time. With packets of 576 bytes it has three.
   The key exchange was computed even if the client had left.
2. **A cancelled dial often stayed open.** `CloseIdleConnections` raced with the end of the request, and ends only a dial that nobody waits for.
3. **Peers took a late pong for a dead socket,** and dialed every 0.6 s although their connections were accepted.
4. **A starved node was not saturated,** because it counted only the CPU time that it received.
5. **Every waiting connection had a runnable goroutine.** Go has no priorities, so each of a commit's dozen steps waited behind all of them.
6. **The node goroutine chose at random** among a finished sync, a tick and new input. With rounds of 0.5 s, a node made 2 to 10 syncs in 10 s.
7. **The leader's tasks had 5 ms on the wall clock in each round,** which on a starved process is almost no CPU time. Their queue grew to seconds. Leases lapsed, and
   a present expert counted as unreachable, so that its call was never admitted.
8. **No admission was granted** while a confirmation of leadership took over 250 ms. The admission leader's long lease removed that.

## Each step

One run each, on a virtual machine with a load average of 40 to 60 on 32 cores, so differences of a few seconds are noise. Each row adds to the previous one.
The generator's p99 lag was 47 to 122 ms, above its limit of 50 in most runs, and 367 ms in the first. Runs ended 29 to 49 s after the fault.

| Change | Busy loops | Median freeze of a restarted call | Affected calls healthy at the end | Connections |
|---|---|---|---|---|
| None | 26 | Over 48 s | 15% | 44,700 in 50 s |
| One wait for each hello, closed ones skipped; delay as saturation; peers back off | 26 | Over 33 s | 11% | 9,400 in 35 s |
| Time slices in CPU time; unanswered presence shed | 26 | Over 28 s | 7% | 7,500 in 30 s |
| Handshakes wait in the kernel's backlog | 18 | 19 s | 87% | 3,700 |
| Slices of eight key exchanges; peers space their presence | 18 | Over 28 s | 65% | 3,200 |
| A finished sync is taken in every round | 18 | 18 s; 24 s in a second run | 94%; 92% | 1,500; 2,200 |
| Fair slices for the leader's tasks; leases, ticks and admissions overtake them; the long lease | 18 | 15 s, p99 17 s | 100% | 1,500 |

With 26 loops this machine saved only half as many file bytes before the fault as the one on which the storm was found. 18 loops, or 0.24 core, match that one. With 18, the unchanged code made 32,000 connections in 45 s.
The fifth row was worse than the fourth: faster handshakes lengthened the rounds, which exposed cause 6.

With all changes, the median freeze was 15 s (p99 20 s) and there were 1,700 connections. Peers of release cea17701 made 6,600 connections and froze for 14 s (p99 22 s),
in a quieter minute of the host. So the nodes' changes end the storm by themselves, and the peers' backoff saves three quarters of the connections.
The goals of 13 s and 1,440 connections are missed. So is that of the cold restart: its last run, before admissions were prepared for saturation and with a generator lag of 600 ms, made 7,000
connections for 1,600 sockets, and the median restarted call froze for 53 s. The one run of `storm.sh` fell into a time in which the hypervisor took up to 39% of the CPU. Every call stalled before the
fault, and 131 were still degraded at the end; see [below](#shards-that-stayed-without-a-leader).

With 6,000 protocol-level sessions on 0.27 core (`leases.sh`), where they use 0.55 to 0.9 if they can:

| Code | Sessions with a lease: lowest; at the end |
|---|---|
| cea17701 | 44%; 80% |
| The rows above, and batching as no overload | 75%; 77% |
| Saves also wait longer, up to 10.5 s, while the delay persists | 99.9%; 100% |

The CPU of a session in the steady state did not fall: 0.57-0.77 core for cea17701 and 0.60-0.77 beside it. Nothing was built for that goal.

## Choices

- **The signal is the delay of the node's own input,** not the run queue of `/proc`. It needs no system call, and also shows stolen time, a quota and a full queue.
  The median of five ticks ignores a snapshot or a pause.
- **First in, first out, with a limit of 3 s.** Serving the newest hello first would starve the peers that back off, and favor those that do not.
- **No retry-after before TLS.** A browser sees only that the connection failed, and an earlier release answers a quick refusal with a dial after 50 ms.
  The node therefore lets a hello wait, and states its delay in the pongs of the sockets that it has.
- **Presence keeps its pace while it is the only contact.** Spacing it always was built first. A gap of 0.9 s restarts the ladder's deadline, so
  a call with dead routes would never have escalated on a saturated node.
- **Batching is no overload.** It adds up to 150 ms to a commit, which the latency detector would have answered by refusing new calls.
- **The key exchange stays hybrid.** Dropping the post-quantum half would save a fifth of a storm's CPU at the cost of security.

## Elections at 40,000 sessions

A run on separate machines had the first six changes. Its relays' networks were saturated, and it lost 220 leaders, most of them 50 s after the fault.
The logs' `scheduling_lag_ms` of 200 to 500 suggested a blocked node goroutine. But that figure is a peak that decays by 20 ms a second, the goroutine was only
35-40% busy in the two profiles that I read, and many leaders were lost at a lag under 50 ms. There were also 324 failed mesh connections. The likely cause is late
packets: one TCP retransmission takes longer than the election timeout. Each election then makes the gateways resend the state of a shard's 3,000 sockets.

A loaded node that has seen a late leader now runs its election and quorum timers at a quarter of their rate, and a loaded node gives a mesh pong 4 s. In the simulation such a cluster
keeps a leader through a silence of 600 ms, which otherwise always deposes it. A real failover then takes up to 1.6 s instead of 0.4. My first rule counted only a leader that returned. A leader
that a short silence has deposed is the more important sign, and one seed of 20 showed that.

Admissions had also stopped for 32 s. A saturated admission leader now commits its long lease ahead, and saturated nodes give it up to 3 s longer before they select another shard.
The rejoins of the 800 calls had waited 7 s for that lease. Neither change was measured by itself.

## Shards that stayed without a leader

In the run with 131 degraded calls, the nine unrecovered calls that the report names were all in 3 of the 24 shards, and saves had stopped for up to 81 s. The nodes' logs were not kept.
The simulation shows a cause that fits. A pause extends the election timeout to 1.55 s, a tick counts for at most 40 ms, and congestion then divided those 40 ms by four. An election thus needed 155 ticks,
which is 80 s at 0.5 s a tick. The limit of 40 ms now applies after the division.

| Mean time between ticks | Failover without congestion | With it, before | After |
|---|---|---|---|
| 75 ms | 3.1-3.9 s | 12-14 s | 5.9-6.4 s |
| 200 ms | 7-10 s | Up to 33 s | Up to 11 s |

Each cell has ten seeds in virtual time, after a pause of 600 ms on every node. The storm was not repeated. The second column remains: a starved node still needs 39 ticks.

## What remains

[The next steps](storm-priorities.md) found why those shards had lost their leaders.

- A rejoin needs a dozen steps through nodes whose every step takes 0.3 to 0.5 s. Only less work for each message shortens that.
- In a cold restart every socket needs a handshake, and a hello does not show whether its call is frozen. Only a peer's own backoff favors frozen calls.
- A report that a gateway reads over 3 s late still renews no lease, because it says nothing about the present. The node now sheds other work before that happens.
- A round of dials in several regions still costs two handshakes.
