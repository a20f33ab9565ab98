# The load generator

Figures are from one 32-core machine that other jobs shared (load average 30 to 50), so CPU costs are upper bounds.

## Processes

The generator must run 50 sessions on a laptop and 40,000 on dozens of machines, with the same code.

| Option | Why not, or why |
|---|---|
| Everything in one process | No real kill or pause of a node, and 40,000 sessions need over 200,000 descriptors where a process has 20,000 |
| Workers stream every event to the coordinator | 40,000 sessions at 15 frames/s are 1.2 million capture and decode records a second, sent while measuring |
| **Workers hold whole sites and evaluate their own sessions** | Both peers of a session share one clock, so frame age needs no clock synchronization. Every process expands the same plan, so only node faults cross the network during a run |

The history of 400 sessions over 90 s is 36 MB, so 3.6 GB at full scale. It is sent only with `--history`.
Time 0 is sent as a delay, not a wall-clock time. Calls use `net/rpc`. Its default encoding, gob, turns a pointer to zero
into nil, which would have lost `--seed 0`, so it uses JSON.

A child exits when its standard input closes. That does not cover a paused child, which reads nothing, so Linux children
also get a parent-death signal. Nodes take ports below the ephemeral range and their supervisor holds one of them as a
lock: with "bind port 0, close, reuse", a peer's socket could take the port while the node is down.

## A crash must be silent

`SIGKILL` makes the kernel reset every connection, which tells peers and other nodes of the crash at once. A machine
that loses power tells nobody. So `node_crash` stops the process and drops its packets, and kills it only at the restart.

## Reduced bytes

`regional-flap` at scale 0.01 (400 sessions), with `--admission-per-s 4000`, one run each:

| | Full bytes, 6 workers | `--byte-scale 0.02`, 2 workers |
|---|---|---|
| Worker CPU, mean | 4.7 cores | 2.0 cores |
| Worker memory, peak | 798 MB | 301 MB |
| Relay CPU | 1.0 core | 0.5 core |
| Nominal relay egress | 192 Mbit/s | 196 Mbit/s |
| p50 video bitrate; p50 overhead | 1,488 kbit/s; 1.069 | 1,496 kbit/s; 1.068 |
| p1 fresh ratio; stalls | 0.817; 216 | 0.794; 232 |
| p99 excess freeze | 6.75 s | 0.96 s |

Rates, overhead and stall counts agree. The p99 does not, but among 81 sessions it is the maximum, and satellite
sessions that share an uplink stalled by themselves at that time. One run at this scale cannot compare tails.

A fiftieth of the bytes saves only 57% of the CPU, because frames, acknowledgements and probes keep their rates. At 5 ms
per session and second, 40,000 sessions need about 200 cores. System calls are 22% of a worker's profile.

## When a run is invalid

The measure is the p99 lateness of the shaper's timers at the worst worker. With the machine at load average 139, the
lag was 116 ms and the results were wrong: p50 video bitrate fell from 1,498 to 748 kbit/s, and 88 unaffected sessions
stalled instead of 30. At 7 and 19 ms the bitrate was unchanged. The limit is 50 ms, about one frame interval; the range
between 19 and 116 ms has not been mapped.

## Wrong guesses

- Peak admissions were first a counter's growth divided by the polling interval. That gave 4.83/s under a budget of
  4/s, which could neither prove nor refute the budget. Polling recent grant times would lose a crashed leader's last
  second, so the harness appends each grant to a file that its supervisor reads after the run.
- The first recorder misparsed file segments and kept one record for each. Worker memory grew by 19 kB/s a session, and
  the history above was 474 MB. The per-role memory series showed it, and a heap profile found it.
- A higher admission rate looked like a harmless way to shorten the 100 s before time 0. It is a different test:
  sessions then join while their neighbours fill the uplink's queue. That exposed a delay baseline calibrated on a
  standing queue, which let late frames count as fresh.
