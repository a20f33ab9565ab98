# What counts as health

## Problem

Measurements of Chromium 156 showed that every signal the transport offers can look healthy on a frozen picture.

| Signal | Behaviour on a stall | Verdict |
|---|---|---|
| `connectionState` | `connected` for 5.5 to 7.1 s on a dead link; for all of 40 s when only large packets were dropped | Unused |
| RTP `bytesSent` | Grew by 0.63 to 0.67 MB on a dead link, with no retransmissions to subtract | Unused |
| `availableOutgoingBitrate` | Unchanged 2 s into a blackout; carried 6.9 Mbit/s onto a 0.5 Mbit/s path | Unused |
| `bufferedAmount` | Omits up to 2.3 MB in flight | Unused |
| `freezeCount` | 0 throughout a 40 s freeze | Unused |
| Frames decoded | Stops within 0.1 s, but the first frame after a repair was 2.3 to 9 s old | Used with capture time |
| Application acknowledgements | Small ones pass while video is dead | Used for files only |

## Frame age without synchronized clocks

| Option | Failure |
|---|---|
| Wall clocks | A clock step makes every frame stale, or a stale one fresh |
| Minimum offset over a sliding window | A queue that outlasts the window becomes the baseline, and a picture seconds old is healthy |
| Minimum offset for ever | After the sender's clock is suspended, or a move to a satellite link, no frame is fresh again |
| Minimum offset, raised only as far as a probe's round trip proves | Chosen |

A probe whose round trip exceeds the path's minimum by x was queued for at most x. If it appears later than that, the
baseline is too low by the difference. A standing queue adds to x, so it proves nothing.

## A session that starts inside a queue

The first version allowed every frame 950 ms above the baseline. The checker failed invariants 4 and 5 in 2 of 2 runs of
the regional flap with fast joins: a satellite session joined while its site's uplink held 650 ms of queue, took that as
the baseline, and accepted frames 1.35 to 1.5 s old against a limit of 1.31 s.

| Limit on the delay above the baseline | Cellular, 85 ms | Satellite, 615 ms | Wrong when |
|---|---|---|---|
| 950 ms | 950 ms | 950 ms | The session starts in a queue over 50 ms |
| 950 ms less the minimum round trip | 865 ms | 335 ms | Never, but two satellite hops can never be healthy |
| The same, with up to 600 ms credited as distance to keep 500 ms (chosen) | 865 ms | 500 ms | A short path starts in a queue over 500 ms that never drains and then grows past 1 s |

No measurement between the peers can tell that last case from a satellite path.

## A minimum round trip that contains a queue

The proof above assumes that the minimum is an empty path's. Simulation seeds 338890 and 357381 (commit 57b1d13) broke
that: in one every sample had queued, and in the other a route change made a queued sample the minimum.

| Rule for raising the baseline | Result |
|---|---|
| Bound the minimum by every sample's round trip less its delay | Not built: the baseline could never follow drift or a short stop of a clock |
| Two consecutive samples within 100 ms of the minimum | Fixes 357381 only: a slowly draining queue makes each sample the new minimum, and the baseline rose by 1,156 ms |
| The same, with a minimum unchanged for 2 s (chosen) | Fixes both |

An unconfirmed minimum allows 1 ms/s for drift. A delay above the whole round trip cannot be a queue, and raises the
baseline at once. A longer route allows 950 ms less the delay limit; a fixed 300 ms failed the test of two satellite hops.
A queue that changes direction at a constant round trip still looks like a stopped clock.

In `link-failover.yaml` with round trips of 70 ms and, on the backup, 600 ms, all 20 sessions are healthy on the backup
with and without the rule. The p99 excess freeze is 2.96 s with it and 2.79 s without, from one run each.

## One offset range instead of a baseline per path

The rules above still failed: simulation seeds 517989 and 600555, and session s289 of `traces-no-incident.yaml`, were
healthy on frames up to 1.5 s old. Each new path started a new baseline, and so forgot what the session had already proved.
But the clock offset belongs to the two instances, not to a path. The meter now keeps a lower and an upper bound of it,
and tests a frame's greatest possible age. A move to a longer route then needs no rise of a baseline at all.

| Step | Result |
|---|---|
| Baselines per path, judged by an oracle that excuses only a queue that every path has had | 2 of 4,000 seeds fail; 11 of 2,001 with a queue that starts during the first probes |
| One range, and distance counts only after 2 steady seconds | 0 and 0. s289 still fails: its uplink stopped for 2 s just before the first probe, and the queue twice passed through the same length |
| A probe in the signals that carry descriptions; a sample 500 ms above the least restarts the 2 s | The regression test of that case passes. The new `standing-queue.yaml` has 13 violations (24 before any step): sessions join a site whose tail-drop queue is full, and so steady at 1.33 s |
| Wall clocks may limit the distance (chosen) | No violation in three seeds. Sessions over two satellite hops stay healthy |

The guess that a real queue is never steady was wrong: a full one is. Monotonic timestamps cannot tell it from distance,
so the last step needed other evidence.

| Evidence | Verdict |
|---|---|
| At most one satellite hop for each peer | Not built. An L-band link has a round trip above 1 s by itself, and would never be healthy |
| Packet loss, since a full queue drops | Not built. A slight overload drops less than a usable radio link |
| Wall clocks, since a queue usually lies in one direction | Chosen. They can only withdraw the allowance, and are ignored if they imply a negative delay. The cost: at round trips of 0.9 to 1.4 s, a clock that is wrong by 0.4 to 0.7 s keeps the status `degraded`; 0.3 s and 1 s do not |

A second model then tested that version, which compared the wall clocks only when descriptions were exchanged.

| Finding | Fix | Result |
|---|---|---|
| Jitter of 200 to 400 ms prevented the confirmation, and `healthy_ratio` fell as low as 0 | Plausible wall clocks replace the test for steady samples | 1.00 in all six groups |
| Clock errors of 60 to 150 ms allowed 62 violations, because the margin was added to the distance | The margin is subtracted | None. At 190 ms, one attempt recovered on a frame 5 ms too old |
| Correcting a clock did not restore health; a queue that replaced a long route, or lasted 10 minutes on a new path, became distance | Every probe carries the wall time, for 5 bytes | Each has a unit test |
| After a drop of a long round trip, the field peer missed its 2 s by 45 ms | It ignores at most 400 ms of a report's delay | None |

Four unit tests were changed after they failed, each toward fewer fresh frames. Two satellite hops, and a clock stop
shorter than their round trip, now need the 2 s of confirmation first. The expected delays behind a standing queue and
after that stop rose by 60 and 200 ms. The clock error that a long route must tolerate fell from 300 to 250 ms.

## The frame rate

The expert judged cadence by its own configured frame rate, so a field peer at 1 to 7 frames a second was never healthy
with a default expert. Documenting that both must match would have kept a wrong default. Heartbeats now carry the
field peer's rate, for 2 bytes.

## Thresholds

A video stall is 1 s without a fresh frame. One retransmission over a 600 ms link leaves a gap of about 750 ms, so a
shorter timeout would open attempts on ordinary loss. The wait for the timeout is not wasted: fast probing starts at
450 ms of silence, so the evidence for a step is usually complete when the stall is declared.

`degraded` comes at 14 s instead of 15 s, because the field peer's evidence is up to one heartbeat and one path delay
old, and timers run late on a loaded device.

## Without wall clocks

The wall clocks left two wrong answers: a call that started in a full queue was healthy on frames 1.55 s old if a clock
was 190 ms off, and a clock error of 0.3 to 0.9 s made a working call `degraded`.

Let B be the measured bound of a frame's age, which is the true age plus the least return delay r. A frame is fresh if
its age is at most 1 s plus the one-way propagation delay p. Since p may be 0 for all that two peers can measure, only
B of at most 1 s proves freshness. Every credit for distance is a guess.

| Option | Verdict |
|---|---|
| Credit the round trip to a signaling node or relay | It crosses the same queue |
| No credit; a frame that cannot be proved fresh is `VIDEO_LATE`, with its bound (chosen) | Never wrong. Two satellite hops are never `healthy`, but the status says why and no step is taken. One hop leaves about 300 ms for encoding and queueing |

The meter shrank from 174 lines and ten constants to one lower bound that decays by 0.5 ms/s. Its example tests of the
distance rules were replaced by a seeded property: under random queues in both directions and drift, the bound is never
below the true age.

The field peer no longer converts the expert's times at all. A heartbeat returns the capture time of the newest fresh
frame, which is on the field peer's own clock, and the field peer stalls 1.95 s after it.

## The real frame rate, and a frozen camera

A camera at 6 frames/s was never sustained against a configured 15. Heartbeats now carry the measured interval between
frames that were encoded or that the engine chose to skip. Counting only sent frames was rejected: a link that forces one
frame a second would be `healthy` with no explanation.

For a repeated picture, two options failed on paper. Not sending it leaves a new expert without any picture. Sending it
with its first capture time breaks the decoder's timestamps. The field peer instead declares `CAPTURE_FROZEN` after
700 ms, and the expert stops counting frames. Without a fingerprint of the pixels the engine compares encoded payloads,
which detects a camera that repeats an encoded frame, but not an encoder that varies its output for equal input.

The simulation rejected that rule in 0.2% of seeds: on a slow link the declaration arrived late, and acknowledged
repetitions kept the field peer healthy for 2.6 s. Each frame now carries a `Repeated` flag and is then no evidence, so
the stall starts at the last new picture. The heartbeat only names the cause.

## A step of the wall clock

Where the host reports no sleep total, as in browsers, a forward step of the wall clock may be sleep or a correction.

| Option | Result |
|---|---|
| Add each step to the engine's clock | A correction of 0.8 s at the field peer understates ages by as much, and hides a queue of 1.3 s. A step of an hour expires every deadline |
| Ignore steps under 2 s | A real sleep of 0.8 s hid a queue of 1.3 s at the expert, and at the field peer it failed invariant 4 in about 1 of 15,000 seeds |
| Put a count of steps into each frame | Not built. Each 25 ms of drift between the two clocks would leave all frames unproved for a round trip |
| Keep steps out of the clock, and send their total in each probe as *possible sleep* (chosen) | The age bound assumes whichever reading is worse. Steps of up to an hour change no status at a round trip of 90 ms |

The cost: after real sleep, a browser's deadlines continue where they stopped, so it notices the frozen picture within 1 s of
running time instead of at once. The simulation now steps peers' wall clocks as a random fault, and the load generator
applies `clock_offset_s`, which it had parsed and ignored.

## Reruns after the picture-time fix

One run each at 1018c12, side by side on separate cores. The load tests used the `udp` transport.

| Run | Result |
|---|---|
| `regional-flap`, scale 0.02, byte scale 0.01 | p99 0.50 s; new address 0.56 s |
| `degraded-uplink`, scale 1, byte scale 0.01 | 15 of 15 goals |
| `fault-classes`, scale 1, byte scale 0.02 | Two misses: GEO at 9.5% loss 5.7 s, against 2.9-3.2 s before, and cellular collapse 1.9 s. The rise is not explained |
| `recorded-uplinks`, scale 1, byte scale 0.01 | Invalid: the generator paused for 965 ms. It missed the same seven goals as before |
| `bench/bandwidth`, WebRTC, full bytes | Saved goodput 92, 92 and 88%; AT&T 72%; Verizon 82-83%; T-Mobile 86-88%; Starlink 79%, against 85% before |
