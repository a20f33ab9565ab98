# Links that pause, and the end of an outage

## Problem

On the UMTS trace, a browser call spent 46-53% of its time in gaps over 1 s, and a plain page 28%. The simulation
reproduced it (46%, p95 delay 3.5 s) with the benchmark's conditions: seconds 20 to 140 of the traces in both directions,
a queue of 150 kB, and 60 bytes of audio every 20 ms each way. Audio was a temporary addition to the simulation.
Figures are means of 12 to 32 sessions in virtual time, and vary by about 2 s between otherwise equal builds.

The cause was the revival of a route by the first packet after 300 ms of silence. On a link that delivers one packet a second,
every packet did so. The sender forgot its flight, restarted at 400 kbit/s and built a queue of 16 s.

## Options on UMTS

Each row removes one mechanism from a build that had all of them, and a delayed fence that was later dropped.

| Build | Gaps in 120 s | Audio lost or over 1 s late | Kept |
|---|---|---|---|
| Before | 55 s | 57 s | |
| All | 44.8 | 41.5 | |
| Without: no revival unless a sequence number is missing | 54.1 | 48.2 | Yes |
| Without: fewer frames while reports are missing | 48.8 | 47.0 | From 0.6 s instead of 0.3 |
| Without: no revival behind a known queue of 1 s | 45.7 | 41.6 | Yes |
| Without: restore the flight when a forgotten packet arrives | 43.8 | 41.6 | Yes, because a browser also revives on an ICE check, which has no sequence number |
| Without: drop audio behind a queue | 44.2 | 40.4 | No |
| Without: an expert with a picture adopts an epoch up to 5 s late | 49.9 | 41.8 | No: it weakens the fence |
| **Final** | **52.8**, p95 delay 1.1 s | **44.9** | |

Instead of the late fence, a field peer that hears nothing begins no attempt. That keeps the picture at second 125 of the
trace, but does not return the 7 s. Holding the expert's attempts too gained 0.4 s and was dropped. Also without gain:
silence after 3 or 4 s instead of 1.5, and slower ageing of the base delay. Four audio packets in one datagram saved 2.6 s
of gaps and made 2.5 s more audio later than 400 ms.

**The gaps are not solved.** Pauses of the uplink alone make 28 s. In the fade from second 41 to 64, the link carries
about 100 kB. Audio takes 6.5 kB a second and a keyframe 16 kB, and video of the old epoch is rejected until the new one
has crossed a downlink that pauses for even longer. With audio packets of 60 ms and keyframes of 6 kB, gaps are 45.6 s.
The plain page fills that time with pictures that are up to 13 s old.

## Options on AT&T and Verizon

Mean excess freeze of 24 to 40 sessions, in 120 s (AT&T) and 140 s (Verizon).

| Option | AT&T | Verizon; its median frame delay |
|---|---|---|
| Before | 3.4 s | 0.40-0.56 s; 140 ms |
| Fewer frames as soon as a report is late | 4.9 | |
| From 0.3 s on | 3.6 | 0.66; 155 |
| And minimum frames whenever the queue is under 0.5 s, and a pause is no low capacity | 2.7-3.1 | 0.57; 169 |
| Those frames only for 4 s after a pause; fewer frames from 0.6 s on | 2.4 | 0.60; 167 |
| Only pauses over 0.5 s; a fast link keeps its frames; an idle route is not revived (chosen) | 2.3 | 0.39; 154 |

Keyframes at half the minimum bitrate gained another 12%, but would break the meaning of that setting. Smaller frames
from 50 ms of lateness gained nothing.

The goal on AT&T, 2.5 s in 230 s, comes from a model without keyframes or epochs. The trace has 13 stalls in that time.
Each leaves 30-43 kB in the queue, sent before a report could show the pause. They drain in 0.2-0.3 s and are rejected,
and the keyframe takes 0.1 s more, so the floor is near 4 s.

Real runs gained less than virtual time: 4.9 s on AT&T, against 5.4. The `udp` transport of load tests delivers each burst
whole, so its links always look shared. Finding their pauses between bursts raised AT&T video from 664 to 699 kbit/s.
Treating such a link as unshared gave 803, but doubled the freeze. Skipping only the cautious growth gave 725.
Verizon's excess freeze on `udp` was 0.38 s before that last change and 1.0-1.3 s in the final runs. Those had other
seeds and a few later commits, so the cause is not isolated; that change is the first suspect.

## The end of an outage

The tail of the regional flap is GEO with a new address. The check must reach the expert, whose answer brings the epoch,
before the keyframe can leave: 1.5 round trips, of which the metric forgives one. To those 310 ms came up to 70 ms until
the next check, up to 67 ms until the next capture, and 66 ms for each keyframe of the site's other calls. The p73 of
that cohort is the p99 of all affected sessions.

| Option, 105 such sessions | p50 | p73 | p92 |
|---|---|---|---|
| Before | 361 ms | 404 | 480 |
| Checks every 35 ms, and probes every 200 ms instead of 70 | 347 | 385 | 460 |
| And a keyframe that waits in the sender's queue | 314 | 364 | 449 |

- A keyframe that had waited 300 ms was `video_late` on GEO, so it is replaced sooner there.
- It must count against the rate when it leaves. Otherwise a full site took 1.16 s instead of 0.89.
- Sending keyframes blindly into the outage cannot work, because they would carry the old epoch.
- A link that holds packets for 30 s returns every check's response, so the extra checks end after 18 s. With fewer
  probes on standbys, its excess freeze fell from 3.1 to 2.3 s.

## A collapse of the capacity

Beside a file on 4 Mbit/s, 105-113 kB are in flight before any report can show a fall to 500 kbit/s. They take 1.7 s,
and the frames among them are late. We found nothing to shorten that but a lower file rate at all times.

## A test for the goal on AT&T

The repository cannot include the recording, so `TestPausingUplinkMeetsTheFreezeGoal` in `internal/harness/loadtest` generates traces with its mean rates and pauses. Twelve sessions on
virtual time have a mean excess freeze of 3.02 s on them, and 3.01 s on the recording. The goal is 2.5 s, so the test is expected to fail.

One attempt halved the video rate, to at most 600 kbit/s, for 30 s after each pause, so that less would wait in the queue. The excess freeze fell from 3.05 to 1.91 s, but the video from 991 to 529 kbit/s.
The same scenario asks for 750 kbit/s, so it was not kept.
