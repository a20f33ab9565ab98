# Independent check of speech, freezes and file outcomes

A model that wrote none of the product's code made this check, with a throwaway program and rules of its own. It began at
e9170ed and ended at 75ae0c6. It found three faults, which were fixed and checked again, and some smaller deviations, which remain.

## Method

Each run had 5 signaling nodes and 3 relays as real processes, with TLS and default settings, on loopback in one network
namespace. The webhook receiver refused a tenth of the requests. Every few seconds, 1 to 5 signaling nodes and 1 to 3 relays
were killed or paused for 2 to 8 s.

Each peer was a process that used only the `client` package. It logged what it sent and received, and its scheduling lag.

- There were 24 to 36 long calls at once, with numbered pictures, numbered 40 ms speech packets both ways, reliable messages
  to a slow callback, and files of up to 1.5 MB. Five more slots ran short calls that carried only files.
- UDP had a one-way delay of 0 to 150 ms and a loss of 0 to 4%. TCP had neither. Half of the long calls had no direct route.
- Half of the peers used `SendAudio` and half `SendCapturedAudio`. A quarter set `MaxAudioDelay` to 600 ms. From run 3 on, the
  pictures of every sixth call were 1.3 s old, and of every second call in runs 6, 7 and 9.
- Faults of 1.5 to 21 s hit each long call: outages in one or both directions, a killed or paused peer, a hung camera, a blocked
  decoder, mutes, pauses, and combinations of these.
- Every call ended when a file showed 100%, by the sender, the receiver or the API. From run 5 on, the sender or the receiver
  could also be killed at that moment and restarted within 3 s.

| Run | Commit | Faults of calls | Calls | Decoder gaps | Load average on 32 cores |
|---|---|---|---|---|---|
| 1 | e9170ed | Mixed | 136 | 174 | 83 to 154 |
| 2 | eae7ab4 | Mixed | 228 | 343 | 100 to 171 |
| 3 | eae7ab4 | Unmutes in outages, kills | 80 | 64 | 33 to 48 |
| 4 | b53b496 | Mixed | 189 | 254 | 23 to 48 |
| 5 | ab3db18 | Mixed | 144 | 206 | 49 to 191 |
| 6 | ab3db18 | Kills | 67 | 83 | 49 to 191 |
| 7 | 20b0320 | Kills | 66 | 84 | 61 to 84 |
| 8 | 128e1bc | Mixed | 168 | 256 | 27 to 47 |
| 9 | 2abe394 | Kills | 66 | 83 | 36 to 47 |
| 10 | 75ae0c6 | Mixed | 100 | 107 | 13 to 29 |

In all there were 1,244 calls, 226 failures of nodes, 733 kills of peers and 2,284 faults of calls. Apart from the injected
pauses, the greatest scheduling lag of a peer was 354 ms.

## Promises and results

| Promise | Rule | Observed | Result |
|---|---|---|---|
| Speech arrives once and in order | Numbers rise at each listener instance | 1,362,343 packets | Held |
| Speech survives stalls, or its loss is reported | A gap needs a mute or the delay bound; 240 ms or more needs `audio_dropped` | 1,251 gaps | Faults 1 and 2; a deviation |
| Late speech is reported | A packet over 1.4 s old needs an audio reason within 1.3 s | 125,520 late packets | A deviation |
| Nothing from a mute or pause arrives | Capture times against the user's calls, also across restarts | 955 mutes, 555 pauses | Held |
| A frozen picture is never healthy | The expert's status every 100 ms against its decoder | 338,495 pictures | Held; never healthy 1 s after the last new picture |
| The server's `healthy` is a lease | At most 2 s plus 5 s after the last picture | 14,364 samples | Held; at most 6.8 s |
| Calls recover without a user | Picture and speech return; no lasting bad status over fresh pictures | Every long call | Fault 1 |
| `degraded` within 15 s | No longer time in `recovering` | Every peer | Held |
| One outcome for each attempt | Epochs never fall, and both peers see one outcome | 3,244 attempts | Held |
| Freeze records are right within 2 s | Start and duration against the decoder; the API equals the webhooks | 1,654 gaps | Fault 3; deviations. The median error of a duration was 1 ms in all runs but one |
| All four parties agree on a file | Sender, receiver, API and webhook against the receiver's disk | 2,720 completed, 250 failed | Held. Only files that raced the hang-up failed, and none ended unconfirmed |
| Files are byte-identical | SHA-256; no second copy; saved bytes never fall | 2,720 files | Held |
| No reliable message is lost across a receiver's kill | No gap or reordering; all arrive unless their sender was killed or the call had ended | 675,443 deliveries | Held |
| Webhooks are consistent | Duplicates are equal; degraded and recovered alternate; one `session.ended` | 9,597 accepted requests | Held |

The rule for late speech first allowed 1 s. It was widened, because a change of the audio reason can take about 1 s to be reported.

The reproductions of users' reports also passed, at e9170ed and at 0a0dc3f. They were 21 browser variants (a rotated camera, colours,
a replugged headset, denied storage, a still screen and a carrier's policer) and four Go programs (pause, mute, hang-up and freeze).

## Faults

**1. One late call of `SendAudio` made a good call `degraded` for good.** It hit 4 of 30 calls in run 1. After a scheduling delay
of 120 to 220 ms, the queued packets pushed the inferred timestamps ahead of the clock. At the expert, each such timestamp reset
the bound of frame ages, so pictures that were 0.14 s old counted as `video_late`. Load triggered it, but the fault outlasted the
delay. One of those calls also dropped 5.8 s of speech within its bound, probably for the same reason.

| Reproduction, 500 status samples | Healthy before | Healthy after 86463bf |
|---|---|---|
| Steady packets | 500 | Not run |
| One delay of 250 ms | 55 | 500 |
| A sound clock that is 2.5% fast | 93 | 500 |

**2. The first speech after an unmute was lost without a report.** If a user unmuted during an outage, the backlog overtook the
unmute, and the listener discarded about 0.4 s of it. It hit 3 of 30 calls in run 3, and no call after 9078a9d.

**3. An expert's restart in a late call could leave no freeze record.** Freezes of 3 to 13 s were missing. Runs 6, 7 and 9 had one seed:

| Commit | Restarts in late calls with a missing or short record |
|---|---|
| ab3db18 | 5 of 22 |
| 20b0320, after the wrong guess that the first picture overtook the heartbeat | 4 of 23 |
| 2abe394, after 215f4f3 counted a short absence in a degraded call as a freeze | 0 of 23 |

## Deviations that remain

| Deviation | Count | Documented |
|---|---|---|
| A freeze has the right duration, but is dated 2.8 to 5.2 s late. Signaling nodes were paused in the cases that were examined | 8 | Yes, but it misses 2 s |
| A freeze of 2 to 11 s has no record, because the expert was killed within about 1 s of its end | 7 | Yes |
| An expert is absent for over 15 s, and that time is not recorded | 6 | Yes |
| Two gaps with only a picture or so between them are one record, mostly where one fault ends inside another | About 10 | No |
| A record is shorter than 1 s (5 and 294 ms), after a pause inside an outage | 2 | No |
| Speech that is 2 to 6 s old gives no `audio_late`, after a peer's process was paused. Not seen after run 4 | 3 | No |
| 1 to 4 packets are lost without a report, mostly in the first moments of a peer's instance | 5 | No |

Without `ReportPlayout`, `AudioDelay` often said 1 s after a backlog of many seconds, because the callback had already taken it. One
call without a direct route rejoined while all relays were dead, and took its next step only 13 s after they had returned.

## Not checked

- Browsers under node failures, real codecs, and how speech sounds. The peers' payloads were synthetic.
- Narrow links, queues, NATs and changes of address, apart from the browser reproductions.
- Files above 21 MB, cancellation, full disks, power loss, restores, upgrades and peers of earlier releases.
- Admission under overload, the production scale, and the 2 s deadline at the technician.
- Freezes that overlap a pause, except for a rough comparison, and whether each record's `source` is right.
