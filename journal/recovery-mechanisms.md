# What each recovery mechanism gains and costs

## Problem

At 400 admissions/s, 8,000 sessions need 20 s to rejoin. The design avoids admissions with five mechanisms. Each has a
cost, so each was switched off alone.

## Baseline

The tag `baseline` is commit 62e5b8c, the first that met the whole first milestone. `regional-flap.yaml --scale 0.01` at
full bytes, run once on its ancestor 63f31ee, violated no invariant. Its p99 excess freeze was 6.16 s: 0.25 s on the same
address, 0.65 s on a new one, and 6.16 s without a direct route. Six goals were missed, all by satellite sites, and the
cause was the estimator and loss repair, not the ladder: see `satellite-sites.md`.

## Each mechanism off

`loadtest scenarios/regional-flap.yaml --scale 0.02 --byte-scale 0.01 --skip-peer-sync --disable NAME`, udp transport,
commit e50c35a, each run alone on 8 cores. Values are p99 excess freeze in seconds, the median of seeds 1 to 3.

| Off | All affected (range) | Same address | New address | Direct lost | Relayed share of affected bytes |
|---|---|---|---|---|---|
| Nothing | 0.64 (0.61-0.66) | 0.20 | 0.73 | 0.63 | 0.38 |
| Grants over live paths | 2.08 (1.84-2.14) | 2.01 | 1.86 | 1.66 | 0.38 |
| Evidence-driven step ends | 7.03 (4.85-9.59) | 0.14 | 7.06 | 9.52 | 0.33 |
| Standby relay path | 5.29 (3.92-9.43) | 0.21 | 5.29 | 9.78 | 0.33 |
| Relay migration | 4.61 (4.35-6.91) | 0.30 | 5.14 | 0.66 | 0.35 |
| Socket replacement | 0.65 (0.59-0.71) | 0.15 | 0.70 | 0.59 | 0.38 |
| Standby and socket replacement | 13.5 (13.3-15.1) | 0.18 | 13.6 | 11.9 | 0.33 |

| Mechanism | Cost |
|---|---|
| Grants over paths | About 40 bytes in each probe until the other peer has the grant |
| Evidence-driven step ends | Ten probes a second on each path during a stall. A new address goes through the relay and back: 0.60 restarts a session instead of 0.55 |
| Standby | 40,000 allocations instead of 10,000, at 3.4 KiB each. One probe each way every 3 s, calculated at about 0.3 MB an hour; the measured overhead ratio is 1.067 with and without it |
| Relay migration | The relay learns the expert's ICE credentials, and checks one HMAC per packet from an unknown source |
| Socket replacement | 1,200 resumes a second at the peak of the full flap |

All five are on by default. The guess that socket replacement would matter in the flap was wrong: with a standby and
grants over paths, the field peer needs no signaling. It matters whenever a new path is needed, as the last row shows.

## Errors in the first ladder

| Symptom | Cause | Change |
|---|---|---|
| Every new path was abandoned at the moment it connected; 8 to 10 s over a satellite | It counted as silent before its first probe could arrive | One round trip of grace |
| 19 s after a one-way outage | Incoming messages extended the pong deadline of a socket that could not send | Only a pong counts |
| 14.6 s with a working standby | The order of steps forbade a relay fallback after a rejoin | A working spare starts the ladder again |
| 6.3 s on a lossy relay | A relayed session spent 2.2 s on a direct path that was known to fail | It skips that step |
| Half of satellite joins switched paths after 4 s | The relay connects 0.7 s before the direct path | The direct path gets 1.5 round trips more |

## Not built

A second standby on another relay would remove the tail when a relay dies mid-flap (p99 1.64 s against 0.92 s), but it
doubles allocations and idle traffic, and that target is met without it.
