# Group calls: legs around an SFU

## Problem

A second expert evicted the first, and surveys have three or four people. A prototype had shown that two-peer sessions around a hub isolate
viewers, and that a plain bridge lies: a picture 3 s old was `healthy`, and the technician stayed `healthy` beside a viewer who saw nothing.

All figures are from `BenchmarkGroup*` in `test/acceptance`: real processes, Go peers, modelled video of 1.5 Mbit/s, and three cores of a busy machine.

## Decisions

**A call and its legs share a shard.** The first design let the call's leader create and end legs in other shards. That needs a reconciler, and a
backup could hold a call without its legs. Instead the node draws leg IDs until they hash to the call's shard. One command then adds or removes a
participant, and the end of a leg records the departure and its webhook. The cost is at most 64 sessions that do not spread.

**The existing instance rule fences an SFU.** All SFUs use one store ID, and the assignment's sequence is the start count.

**An SFU dials the nodes and is sent tokens.** Polling the admin API was simpler, but would put a key that mints any token on a host that faces the Internet.
The placer counts ticks instead of reading a clock, so a paused node does not find every SFU dead.

**What crosses the SFU** is one pure function, `forwarding.DeriveInput`, and one type in the engine, `engine.Leg`.

- A frame is dated at its arrival less its age bound, so the bounds of both legs add.
- The technician is told the newest capture time that a viewer found fresh. Only reporting a stalled player after a timeout would have added that timeout to
  the technician's own 1.95 s. After 1.5 s the SFU also stops counting frames, or it would complete each attempt that the technician begins, once a second.
- A leg without a sender or a viewer is paused. Leaving it stalled would record a freeze and send `session.degraded` for a waiting room.
- A keyframe request reuses the receiver's needs-keyframe bit without discarding frames. A new heartbeat field was written first, and removed: deployed senders already obey the bit.

**Viewers get thumbnails in the main stream**, as a change of size at a keyframe, so deployed clients need nothing. The price is a main keyframe after each return to the thumbnail.

| Each change by itself | Without | With |
|---|---|---|
| Continuous thumbnail: longest gap of a viewer on 300 kbit/s | 8 s, `degraded` (one run) | 0.66-0.75 s, `healthy` |
| Padding: time to a sharp picture on a 50 Mbit/s link | Not in 45 s | 1.4-1.6 s |

The thumbnail did not shorten a join on a short route: one run without it took 0.54 s, against 0.39-0.70 s. It saves a round trip to the technician, which matters on a satellite.
Continuous thumbnails are repaired, unlike those of a fade. By calculation, 1% loss would otherwise break a slow viewer's only chain every 13 s. That was not measured alone.

**Speech is selected, not queued.** A queue keeps every word of two speakers, but beside a machine's steady noise it grows without bound. Packets have no audio level, so
activity comes from their size and spacing, which is tested only on synthetic packets.

| Result | Measured | Target |
|---|---|---|
| A new viewer's first picture, from the invitation | 0.39-0.70 s | 1 s from the leg's connection |
| The others' rate beside a viewer on 300 kbit/s | 99% | 90% |
| The technician's bytes, seven viewers against one | 1.01 | 1.25 |
| SFU killed, cellular technician | 0.43-0.79 s | 0.7 s without a registry write: missed |
| SFU killed, geostationary | 1.5-1.7 s | 1.3 s without a registry write: missed |
| Gap beyond a 4 s outage of the technician; of a viewer | 0.18 s; 0.15-0.22 s | |
| CPU for each leg | 10 millicores | 1.5: missed |

## Failures and wrong guesses

- Without a thumbnail, a slow viewer's keyframe backoff grew to 16 s. After 6 s without a frame the viewer blamed its path, and climbed to a rejoin. That backoff now ends at 4 s.
- The backoff first doubled with each request. Seven slow viewers then took turns, and each other's keyframes made them look stable. It now doubles with each loss of the main encoding.
- A restore first raised the assignment's sequence. Every device would have had to rejoin, with a token that the restore had just revoked.
- The browser created a speaker's receiver inside `playAudio`, and that called back into the engine, which deadlocked.

## What remains

| Step | Interface |
|---|---|
| Recording | A further reader of `Source` in `call.forwardFrame`, and of `call.forwardAudio` |
| Durable chat | `forwarding.History` in the same store. Today a replaced SFU loses it, and only the call page repairs that |
| Cost | See [sfu-cost.md](sfu-cost.md) |

Smaller gaps: the technician's rate ignores the viewers, so a lone slow viewer gets the thumbnail where a direct call would adapt. A call never moves back to its region.
[Standby and direct legs](call-legs.md) came later. Viewers' freezes lack the technician's site. A phone's cost of the second encoder is unmeasured.
An SFU that reaches no signaling node does not learn of a removal.
