# Fading links

## Problem

With no incident, `everyday-links.yaml` had a p99 excess freeze of 11.5 s on UMTS, 7.8 s on AT&T and 3.2 s on Verizon. Logs of each stall,
in steps of 250 ms beside the link's capacity, showed where the usable time went:

- After a pause, frames were skipped for a predicted queue of 200 to 500 ms, although a frame of 750 bytes would have been fresh. A stall lasts until half the frame rate holds.
- Video yielded to late speech for 700 ms, while the link had returned at several Mbit/s and files were using it.
- The backlog leaves in a burst, which overstates the capacity. Large frames and files then met the next pause.
- A pause collected about 3.5 kB/s of reports, probes, checks and signals, and 2 kB/s of thumbnails.
- A wait that one peer learned seconds after the other fenced off the frames between.

## The wait

Deferring the adoption of an epoch would weaken the fence, so the wait opens later instead. By itself that gained nothing: the mean excess freeze
stayed at 3.2 s on UMTS and 4.2 to 4.3 s on AT&T, because a fence only replaced late frames with a keyframe. It matters once thumbnails continue through a pause of the downlink.
Applying the rule to every link gained nothing more, and would have delayed the attempts of a flap.

The first version also held the field peer's wait on any link that had held a packet. Behind a steady queue of 2 s at the expert, that peer then never
opened one. The field peer now needs to have seen irregular delivery too.

The rule also skipped the wait: when the routes of a fading link failed, neither peer got its prompt answer, while the ladder climbs on an answer through signaling. A fade holds signaling too, so
a round trip of signals beside silent routes now opens the wait, and a ladder that finds no attempt asks for it. A gap of 3 s in signaling also no longer resets a step whose attempt is open.

## The sender

Whole engines ran 84 calls with speech on the three recordings. Cells are mean excess freeze in seconds; a change under 0.15 is noise.

| State | UMTS | AT&T | Verizon |
|---|---|---|---|
| Before | 3.16 | 4.17 | 1.00 |
| Thumbnails, the later wait and [the budget](uplink-budget.md) | 2.05 | 3.29 | 0.74 |
| And small frames behind a queue, and no yielding once the link has returned | 1.55 | 2.74 | 0.53 |
| Not kept: and only thumbnails while a packet is 250 ms overdue | 1.91 | 3.99 | 0.59 |

**The in-flight limit failed.** Most such delays are short pauses or pauses of the downlink alone, and thumbnails are too few to end a stall.

A limit only for frames of over 1,500 bytes, which a browser's encoder makes at a high resolution, failed too: Chromium was stale for 33 s of 75
on UMTS, against 31 s without it (one run and two).

Each rule was then removed from the set of all, on 100 held-out cases of three families. Cells are the mean stall in seconds, and the share of fresh frames.

| Rules | `deep-fades` | `recorded-call` | `fading-call` | Kept |
|---|---|---|---|---|
| None | 8.27; 62.4 | 1.23; 88.9 | 0.49; 92.6 | |
| All | 7.46; 66.6 | 0.90; 90.2 | 0.43; 94.2 | |
| Without small frames behind a queue | 7.50; 66.2 | 0.95; 89.6 | 0.50; 93.3 | Yes |
| Without half the rate after a pause | 7.63; 66.5 | 1.01; 90.2 | 0.53; 94.2 | Yes. It costs 1 point of the link's use |
| Without holding files after a pause | 7.57; 66.5 | 1.03; 90.1 | 0.46; 94.1 | Yes. It costs 0.5 points |
| With yielding to speech as before | 7.49; 66.1 | 0.87; 90.2 | 0.44; 94.2 | Yes. It gains 0.9 points of use in deep fades |
| Without fewer reports in a backlog | 7.56; 66.6 | 0.93; 90.3 | 0.44; 94.3 | Yes |
| Without fewer thumbnails in a backlog | 7.50; 66.5 | 0.93; 90.2 | 0.46; 94.2 | Yes |
| Without a slower backlog of speech | 7.55; 66.3 | 0.90; 90.3 | 0.45; 94.2 | No. It costs 1.1 points of timely speech |
| Without fewer checks; fewer probes; the window beside no file | 7.48-7.51 | 0.90-0.92 | 0.43-0.44 | No |

Most single effects are near the noise, because the rules overlap. Other failures:

- Speech that waits after 1.5 s without a report gained 0.1 s on UMTS, and lost 7% of one call's words.
- At most 40 to 60 kB of a file in flight gained about 0.1 s on AT&T, and cost a fifth of the file's rate.
- Holding all file data after a pause tripled the p99 on AT&T, in a run with two other changes. Files probably stalled, and opened waits.
- Small frames that were admitted by the bytes in flight, rather than the predicted queue, continued into pauses: the capacity is not updated while nothing arrives.
- A steady link of 64 kbit/s also seems irregular, and the small frames doubled its delay. A link must therefore have worked for 5 s first.

## Where the rest goes

With those rules, the p99 on UMTS was still 6 to 7 s. Each 50 ms of usable time in a stall was attributed from a log of the uplink's packets and
the sender's plans, after the first two changes below. Cells are mean seconds of 18 calls through the worst minute of UMTS, and of 12 calls of 115 s on AT&T.

| The link works, but | UMTS | AT&T |
|---|---|---|
| It drains speech that is over 1 s old | 0.92 | 0.21 |
| Frames; file data | 0.50; 0.02 | 1.41; 0.09 |
| Thumbnails | 0.40 | 0.09 |
| Checks, probes, reports and signals | 0.52 | 0.15 |
| The sender skips frames, mostly for lack of reports | 0.74 | 0.20 |
| Enough frames leave, but meet the fence or the next pause | 0.50 | 0.52 |

No cause dominates on UMTS. Its fade of 13 s collects 60 to 80 kB, and the link then returns at 100 to 200 kbit/s. On AT&T, three or four
frames of 12 kB leave before any report could show a pause. A cap of 100 kbit/s on the video lowered the mean there only from 2.5 to 1.6 s.

The logs also showed three faults of the sender's own:

1. No burst leaves in a deep fade, so the link stopped counting as irregular after 10 s. It then got standby keyframes, each thumbnail was a keyframe,
   and a report that was 5 s old counted as current. Each pause now renews the verdict.
2. After the fade, the reports wait for a second or two behind the expert's speech. They show an empty uplink, yet the frame rate stayed at a quarter.
3. With a minimum bitrate of 300 kbit/s, the "small" frames behind a queue had three packets. That was a part of the regression of the frame delay: in `recorded-uplinks.yaml`,
   the fix lowers it from 536 to 499 ms, against 310 before thumbnails. The rest is probably the thumbnails that wait out a pause.

Whole engines ran 48 to 96 calls through that minute, on five seeds. A change under 0.2 s is noise. The corpus gained the family `long-fades`,
because `deep-fades` rarely has a queue of reports. Its cells are of 200 or 300 held-out cases, with the rule removed from the set.

| Rule | Mean excess freeze of those calls, s | The corpus without it | Kept |
|---|---|---|---|
| None | 3.5-3.9 | | |
| Both of the next two | 3.05-3.1 | | |
| Pauses renew the verdict | | `long-fades`: stall 15.6 to 16.0 s, fresh frames 17.9 to 17.4% | Yes |
| Frames continue while only reports queue | Fresh frames 74 to 80% | The same: 15.6 to 15.8 s, 17.9 to 17.4% | Yes |
| Small frames only up to 130 kbit/s | On AT&T at 300 kbit/s: frame delay 654 to 478 ms, freeze 1.26 to 1.12 s | `recorded-call`: worst 5% of the delay 570 to 620 ms | Yes |
| The rate is at most 0.6 of the recent bytes over the recent paused time | 0.4-0.5 less | `deep-fades`: stall 0.18 s longer, but **7.5 points more use** | No |
| The same, with each pause counted as at most 0.5 s | No gain | 0.12 s longer, 1.4 points more use | No |
| The expert's probes are three times as far apart | 0.3 less | Slightly better | No |
| Both peers' probes, and no checks | 0.6 less | It has no checks | No. A new address would take seconds longer |
| Only the expert's checks, 3 s apart | No gain | | No |
| Sparser thumbnails after 2 s without a report | No gain, but half the frame delay | Slightly better | No |
| The wait opens only on moving video | 0 to 0.2 less | It has no ladder | No |
| The field peer's speech waits after 1.5 or 2.5 s without a report | 0.1 to 0.6 **more**, since its backlog then displaces the frames | | No |
| Both peers' speech waits | Up to 15% of one call's words are lost | | No |

The best combination of the rejected rules lowered the mean of the five worst of 45 calls from 5.5 to 3.2 s. It meets the goal on this recording, and
pays with the video rate after every fade and with slower recovery from a new address.

## What is left in a browser

Chromium adds its own checks: 4 to 6 kB/s in each direction during the long fade, and an answer to each once the uplink has drained. In one run, of a build with two of the rejected rules on a machine that was 71% busy, 46 kB of such answers
entered a downlink of 60 kbit/s. The field peer's ICE stayed unwritable for 20 s, in which Chromium sends nothing, and the picture was stale for 42 s
instead of 30. Only closing the direct connection, as the spare ones are, would remove its part. That would make every outage of 5 s end on the relay, and has not been tried.
