# Crowded sites

## Problem

At cea17701, calls that shared a short queue, a policer or a narrow backup stalled each other for up to 22 s. No corpus family had under
450 kbit/s for each call. Five were added: `crowded-short-queue`, `crowded-deep-queue`, `crowded-policer`, `crowded-backup` and `crowded-return`.
All figures are on virtual time unless they say otherwise.

## Attribution

A temporary trace summed each sender's bytes by kind, beside its estimator's state. Rates are the mean of one call, in kbit/s.

| Site | Share | What the trace showed |
|---|---|---|
| 10 calls, 2.4 Mbit/s, queue of 100 ms | 240 | 12% loss for the whole run. Each call kept 260 in a drain and 14% of the link after an overflow. The full queue became the base delay, so calls took each other for TCP. Speech with its parity took 100, and resent video 30 to 80 |
| 16 calls, policer of 8 Mbit/s | 500 | 10% loss for the whole run. A bucket that is always empty drops the start of a burst too, and one call's lower rate changed nothing, so both tests called the loss random |
| 8 calls move to 1.5 Mbit/s at 600 ms | 187 | Each resent about 30 kB and then sent 400 for a round trip. The queue overflowed, limits ended between 29 and 396, and a sawtooth left some calls 2 to 5 frames a second |
| 8 calls return to a twelfth of their link | 310 | Each restarted at 40% of its old limit. Then the backlog of speech stopped the video for over a second |
| A second failure within seconds | | The expert recorded a switch of paths 0.15 s after the failure. Its new epoch fenced off the frames that were on the satellite link |

Synchronized keyframes were no cause: the first two sites sent almost none. Starting rates, floors that add up to more than the link, and repair that feeds the loss were.

## Designs

| Design | Result |
|---|---|
| Coordination through the registry | Not built. It needs a notion of a site, and a picture must not wait for the registry. Independent controllers proved enough |
| The sawtooth with smaller steps and no floors, as in GCC | The mean stall in short queues rose from 1.5 to 4-5 s. Each call learns its own threshold there, and those with low ones sank to 46 kbit/s |
| **A proportional-integral law with a target that falls with the rate, as in NADA, above an essential rate** | No stall in those 16 cases, 95% of the link instead of 84%, and 0.5% dropped instead of 4.7% |
| BBR's detection of policers | Not built. It needs 20% loss, and caps a flow at what it delivered, which keeps any unfair share |
| SCReAM's window; Pudica's probes | Not built. Neither finds a policer, and the queue was already measured well |

A token bucket or a queue of bytes drops a packet in proportion to the bytes of its burst so far, and random loss does not. A CUSUM test of that bias finds a
shared overflow in 2 to 3 s. Lowering the rate at every loss after its proof left one call behind a policer with 2.8% random loss 29% of its link. Only
the evidence above the threshold counts now, so random losses offset it.

## What each rule gains

Each row removes one rule from the prototype. Cells are means of 32 held-out cases, whose stall has a noise of about 0.2 s.

| Without | Family | With; without |
|---|---|---|
| The law | Short queue | Stall 0.07; 2.0 s. Use 92; 83% |
| The test of size bias | Policer | Dropped 2.7; 13.8%. Use 94; 86% |
| Slow growth after an overflow | Policer | Dropped 2.7; 4.1% |
| The essential rate | Short queue | Stall 0.07; 0.57 s |
| Yielding it in an overload | Return | Stall 0.65; 1.07 s |
| The cut to the delivered rate in a long queue | Backup; return | Stall 0.69; 1.08 s, and 0.65; 1.13 s |
| A drain that deepens | Short queue | Stall 0.07; 0.52 s |
| Less parity for speech | Both queues | Use 93; 90.5% |
| A backlog of speech that leaves video its essential rate | Return | Stall 0.65; 1.04 s. Timely speech is about a point lower |
| The slow start on a long backup | Backup | Stall 0.69; 1.70 s |
| Loss as part of the queue | Short queue, 40 tuning cases | Stall 0.03; 0.39 s. The held-out cases show no difference there, and 0.14; 0.30 s in deep queues |
| Draining while the base delay falls | Ten calls on 4 Mbit/s | 2; 8 of 16 seeds stall. The corpus shows no difference |
| Ending a drain at the queue of slower calls | Ten calls on 2.4 Mbit/s | 1 of 48; 3 of 24 seeds stall |

Three rules show only with the whole engine or in longer outages, in `narrow-backup.yaml`. A restart keeps less of its limit after an outage of over 4 s: 0.4 s
instead of 1.6 s without a backup. No switch of paths is recorded while the next packet is late, and a new epoch during a failover resends what is in flight: together
0.9 s instead of 2.0 s at the second failure. Fewer datagrams of speech gave 129 kbit/s of video instead of 122.

Above a round trip of 450 ms the law applies from three flows on. Four uploads in a satellite queue of 50 ms then stall on none of 200 seeds instead of 2, and a
full satellite site misses 97% of fresh frames on none instead of 6. From five flows on, the uploads still stalled on 4.

These made no family worse, and were removed: a ranking rule for crowded routes, frames in queues of up to 700 ms, keeping the limit over a restart, faster growth after
an idle time, and a second way to yield the essential rate.

## Wrong guesses

- The slow start first applied only if the failed uplink had looked shared. Five calls on 30 Mbit/s never wait for each other, so it now applies to every long backup.
- The fenced frames looked like a wait that opened too early, and a rule to delay it changed nothing. The attempt was a switch of paths.
- The rate that a file may claim first followed the long mean of the link's rate. After a return at a tenth of that rate, the claims overloaded the link.
  The held-out cases showed it (stall 1.0 s against 0.6 before), so that family's held-out figures are not independent of the fix.
- A lower target, so that the queue empties more often, made ten calls stall on more seeds, and gained nothing beside TCP.

## What stands in the way

One call beside TCP also has a small share of a full link, and no signal tells it from one call among ten until its drain has failed. A crowd needs a long proof, because
each call that joins takes the queue that it finds for its route. One call that competes by mistake then pushes the others to compete too. A short proof gave crowded sites
their stalls back, and a long one cost a call 4 to 5 of its 35 points beside Reno and CUBIC. The compromise has three parts:

- On a short route, a call whose essential rate is above 260 kbit/s keeps the old rules until it meets a shared overflow. Their floors are below its own.
- A flow that drains for too much of its time, or keeps under 1/26 of the link without an overflow, leaves the new law for 30 s. The second condition at 1/22 raised
  the share of a call beside TCP from 31.3 to 32.8% (34.9% before this entry), but cost short queues half a point of fresh frames.
- A flow that has competed is judged by its rate before the drain.

Beside BBR in a short queue the loss is biased too, so a call yields to its essential rate, and its file is slower than before.
Links that deliver whole bursts or fade hide their rate, and never count as crowded.

Behind the policer of `everyday-links.yaml`, the calls still lose about 2% of their packets, and their [shares are unequal](#unequal-shares-of-a-policer).
At a second failure within seconds, an epoch
that begins just as the uplink dies still costs a few calls a second keyframe, and about 1 s.

## A round trip of seconds

`TestDelayedLinkGivesLatePicture` raises the round trip to 4 s, and failed six runs of six: the picture was up to 9 s old, and 90 frames took 45 s instead of 30. Switching off the rules for fades, the control
budget, the pacing of signaling or thumbnails changed nothing. Switching off the crowded law did. That law acts once in each loop delay, and here counted the route as long and crowded.
A limit of 1.5 s on the least round trip failed four runs of four, because that minimum still held the old value. The limit now includes the standing queue, and the test passed three runs of three. The scenarios were not rerun with it.

## A file beside a lossy uplink

`TestMediaAndSignalingFailOverAndReturn` failed in five runs of six: after the video had moved to a backup, 200 kB took over 15 s. Two data planes reproduced it. There were two causes.

1. The detectors of overflows saw the arrival of every packet, but only the losses of payload. Probes are small, so random loss seemed to spare small packets,
   which is the sign of a shared overflow. The crowded law then held the route at its essential rate. Outcomes now cover payload only.
2. Files stayed on any unmetered uplink that answered in time, however little it carried. cea17701 had that fault too, and passed by a small margin.

Cells are the longest time for the file, in seconds. The last row has 200 seeds, and the others 30.

| Build | 40% loss | 50% loss | 64 kbit/s | 100 kbit/s |
|---|---|---|---|---|
| cea17701 | 12.7 | 18.2 | 21.3 | 28.3 |
| Before | 24.0 | 45.5 | 36.3 | 29.0 |
| Outcomes of payload only | 13.5 | 24.3 | 36.3 | 29.0 |
| And files leave an uplink under 180 kbit/s | 8.0 | 5.6 | 4.2 | 7.3 |

A threshold of 100 kbit/s left 14.1 s at 40% loss. The rate less the loss ratio left 12.2 s, because missing reports close the window: the rule uses the probability of a whole repair, as the ranking does.
The site test then passed 20 runs of 20 beside the corpus on three cores. The loss ratio itself still counts the arrivals of probes, and reads 25% for 40%.

That rule also moved files to a modem beside a steady satellite link of 128 kbit/s: 1,033 kB of a 1 MB file in a session without video, against 5 kB at cea17701.
It now applies only to an uplink that has delivered 360 kbit/s for a second. The modem then carries 4 kB, and the file takes 82 s instead of 12 (cea17701: 94).
The cost is that of cea17701: a steady 128 kbit/s with a round trip of 40 ms sends each byte about 2.5 times, and 1 MB takes 380-625 s (cea17701: 210-620). The cause is not traced.
The estimator's delivery rate could not serve as the peak, because its first samples exceed the link's rate.

## A queue that grows over minutes

A trace of eleven calls showed their least round trip rising from 81 to 111 ms in two minutes. A drain ends about 20 ms above the base delay, so the queue never empties, and each
expiry of that minimum adds a few milliseconds. A short queue then overflows. The corpus missed it, because its cases last one minute.

As in BBR's ProbeRTT, each call now probes at a fixed time after its least delay, which synchronizes the calls of one queue.

| Measure | Without; with the probe |
|---|---|
| Mean queue of eleven calls after six minutes | 81; 36 ms |
| Six to eleven calls in a queue of 100 ms, for 200 s: p95 frame delay; dropped packets | 93; 61 ms, and 0.13; 0% |
| Their use of the link | 94.4; 94.1% |

A probe of 1.5 loop delays cost satellite sites 1.2 points of use, and one of 0.35 s costs 0.4.

## What the law cost other links

Against cea17701, one call beside TCP kept 31.6% of the link instead of 35.7%, and one behind a policer used 89.4% instead of 91.3% (50 held-out cases). Both had entered the law at rates
of 0.7 to 2 Mbit/s, where the old floors do no harm. Figures are of the tuning set.

| Change | Effect | Kept |
|---|---|---|
| Under 500 kbit/s on a short route without an overflow | Beside TCP 33.4% instead of 31.3% (34.4% without the law). Large sites lose 0.5 points of use | Yes |
| Under 1.2 Mbit/s otherwise | Behind a policer 91.5% instead of 89.9%. At 0.9 Mbit/s it was 92.2%, but a crowded policer dropped over 4% | Yes |
| Loss does not end a competition in a deep queue | Sites beside TCP: 90.1% of fresh frames instead of 89.2% | Yes |
| Two or three probes that leave a queue show TCP | 0.2 to 0.6 points beside TCP. 2 to 18% of the probes of real crowds fail too | No |
| A longer memory of competition, and a higher rate when it starts | 0.2 points for sites beside TCP, and stalls in short queues | No |
| `overflowGain` of 0.75, or faster growth after an overflow | 1% more video behind a crowded policer, and no shorter gaps | No |
| Video keeps no margin of 20% on a steady link under 300 kbit/s, whose capacity has one of 5% | 94 kbit/s instead of 87 on 192 kbit/s at 710 ms, with the same stalls | Yes |

Thumbnails explain the lower use on fading policers (84.1%, against 85.8% without them and 86.0% at cea17701) and on narrow links, since the corpus does not count their bytes as use. They halve the stalls there.

The median video rate behind the policer of `everyday-links.yaml` fell partly because uploads now get their share. In 60 sessions, the mean video fell from 558 to 522 kbit/s and the median from
517 to 391, while the mean saved rate rose from 198 to 360.

## A switch of paths behind the first packet

In `narrow-backup.yaml`, the expert recorded a switch of paths as soon as the first probe arrived over the satellite link, on evidence from before the failure. The keyframe was 0.35 s behind
that probe, and the new epoch fenced it off. An interruption now lasts a round trip beyond the silence. In 70 sessions, the longest excess freeze fell from 1.28 to 0.99 s, and two stalled instead of five.
The full scenario did not confirm it: its p99 went from 1.25 to 1.99 s, together with the other changes of this entry. Those calls are not traced. Sites without a backup went from 1.33 to 0.49 s.

## A shaper of UDP at the expert

The expert made no trial of TCP on a slow link, which was probably the field peer's. A trial now moves no payload until a stream has [overtaken](uplink-budget.md) UDP, and the expert's handshakes do not cross
the field link, so that exception is gone. On a satellite link the handshakes do cross it, and that case stays open.

## Four uploads on a satellite link

About one seed in 300 stalls, with any build and with or without thumbnails: a frame is lost, and so is its repair. Which seeds do so changes with each edit, so the test of the known
issue now tries 1,000 seeds. Twice the parity for resent fragments gave more long gaps (37 of 300 seeds instead of 24), and parity on every crowded link changed nothing (23).

## Unequal shares of a policer

The files explained only part of that median. A trace of the limits showed two groups: calls under the crowded law at 200 to 300 kbit/s, and calls outside it at 1.3 to 2 Mbit/s. The bound of 1.2 Mbit/s
made that worse. A fast call's response to its own overflow erased its evidence of a shared one. And a loss gives a slow call more evidence, since its packets differ most in size.

Cells are of 60 sessions behind the policer of `everyday-links.yaml`, in one run each. cea17701 has a median of 517 kbit/s, and a p99 of 5.1 s in gaps.

| Change | Video, kbit/s: median; p5 | p99 time in gaps, s |
|---|---|---|
| None | 331; 136 | 2.5 |
| Lost starts of bursts keep the evidence and lift the bound, and one report counts for at most 0.3 | 405; 171 | 1.9 |
| And additive growth of 4 kbit/s in each loop delay (kept) | 496; 167 | 1.7 |
| Instead, staying in the law while any loss lasts | 442; 175 | 1.9 |

The full scenario, which has other sites, gave 429 kbit/s and 2.4 s, so these differences are near the noise between sites. On a satellite route the rules prolonged overflows, and one of 207 seeds of four uploads fell
to 76% of fresh frames, so they apply only to short routes. The slowest calls still get about a third of the mean. Evidence that is independent of a call's rate is the next step.

Two held-out cases are worse than with cea17701. In `policer/4`, jitter hides the link's rate from four calls, so they rarely count as crowded, and one stays below its configured minimum bitrate:
0 to 31 s of stall in the builds of this entry, and none in the release ([fixed later](worst-sessions.md#crowded-sites)). In the family `site`, the worst 5% of the save gaps are 10 s instead of 6.1 s.
