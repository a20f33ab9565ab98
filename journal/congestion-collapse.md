# Congestion collapse on a barely sufficient link

This estimator has since been replaced; see [route-estimator.md](route-estimator.md).

## Problem

In `narrow-links.yaml`, 12 sessions share 1.6 times their minimum bitrate. After an outage they were healthy 15-89% of
the time, depending on the run. The history's byte counters showed each session sending 600-1,500 kbit/s into a share
of 320, with almost no fresh frame. A trace of each estimator showed why none slowed down:

1. A keyframe is 0.7 s of a session's share and left as one burst. Its loss exhausted the repair budget, which caused the
   next keyframe. Neither keyframes nor retransmissions were limited by the estimate.
2. A frame is reported by its last packet, which tail drop removes first. At over 50% loss the estimators measured 5-16%.
3. The ladder changed the path every 2-3 s. Each new estimator took the full queue for distance, and grew.

## Options

The workload has 63 sessions on five kinds of narrow link. Figures are the healthy share from 15 to 35 s after the fault,
one run each. Each row includes those above it.

| Change | Queue of 520 ms | Queue of 104 ms | 2% loss, with files |
|---|---|---|---|
| None | 0.51 | 0.51 | 0.07 |
| While video stays stalled on a link that answers probes, pace everything at 1.4 x the minimum | 0.77 | 0.72 | 0.61 |
| Pace at 1.25 x; grow slowly for a minute afterwards, on any route; minimum bitrate until a route's first report | 0.90 | 0.99 | 1.00 |
| Only with a symptom of congestion (chosen) | 0.91 | 1.00 | 1.00 |

The first version ended each collapse and then caused the next, every 8 s: all sessions left the limit together and
grew by up to 60% a round trip. The second took a stuck decoder for an overload, and cut its file transfer from over 1,000 to
182 kbit/s; `frozen-picture.yaml` caught that.

Random loss of 30% was also taken for an overload, and halved the mean file rate from 1,040 to 520 kbit/s. Loss that the
estimator has proved random is now no symptom: 960 and 1,100 kbit/s in two runs. One session in ten still averages under
300 kbit/s, probably because its loss test has too few packets to end. A time limit on the overload would free it, but
would make a long collapse permanent.

The trigger lives in the engine because only the end-to-end verdict survives a change of path. On the cellular traces, with
400 sessions, the median excess freeze fell from 2.3 s to 0.9-1.4 s. The cost is bitrate on the weakest trace (AT&T):
600-620 instead of 760 kbit/s.

## Shared queues of 32 to 128 ms

Random scenarios showed sites of three sessions that kept losing 40% of their packets. Colliding bursts lose packets at
any rate, so the loss test found the loss random and restored the large bursts. A drain also raised the rate during the
test, because the delivery rate counts lost bytes. Four runs of 54 sessions each:

| Change | Healthy | Starved CPU, share of capacity |
|---|---|---|
| None | 0.94-0.95 | 48% |
| Bursts stay small after a random verdict | 0.94-0.96 | not measured |
| The rate never exceeds the test's last decrease | 0.94-0.97 | 29% |
| Both | 0.96-0.97 | 29% |
| Small bursts, and no rise while a test sees over 15% loss (chosen) | 0.96-0.98 | 45% |

## A cost found late

The bandwidth benchmark was not repeated with these changes. On the final code, file goodput on the cellular traces had
fallen below its target of 70%. One run for each commit points at the short-queue change above, but does not prove it.

| Commit | AT&T down, up | Verizon down, up |
|---|---|---|
| e091224, before these changes | 78%, 75% | 81%, 82% |
| 62308a9 | 82%, 68% | 78%, 81% |
| fd245c5, the overload limit | 77%, 71% | 80%, 83% |
| cb56bd5, the short-queue change | 75%, 65% | 76%, 77% |
| Final, median of three | 70%, 63% | 76%, 68% |

## Not kept, and not fixed

- Sending four frames a second behind a queue of over 1 s gained 0.2 s of median freeze on the traces, within the
  variation between runs, and cost the weakest trace another 10% of its bitrate.
- When a whole site behind a deep queue changes its address, each session still freezes for about 7 s, and up to 14 s.
  A round trip of over twice the old one may be a satellite route, so the new estimator does not count it as a queue.
- A site with less than its sessions' minimum bitrate keeps its queue full. Its sessions are reported degraded.
