# Deep fades in a browser

## Problem

With [less control traffic](spare-connections.md), Chromium's picture on UMTS was still over 1 s old for 29 s of 75. The method is that entry's.
A log of each frame's plan and size beside the link's queue showed what waited ahead of the next picture:

- Frames continued for up to 1.5 s without a report, planned at 250 kbit/s. At 360 or 720 lines the encoder made 2 to 6 kB of each, so a pause collected 20 to 30 kB.
- The backlog leaves in a burst, and the estimate rose to 600 to 950 kbit/s. The link then faded again to 100, twice within 15 s.
- In most runs a wait opened inside a fade, and the field peer learned its epoch 2 to 7 s after the expert.

The last had a plain cause. A wait may open if signaling answers while the routes are silent. A fading link releases a signal and a packet together,
and 0.9 s later the packet was a few milliseconds too old and the signal not yet. The signal must now be 0.3 s newer, in Go peers too.

## Options

Each row adds to the one above it, unless it says otherwise. The video rate is that of the main encoding.

| Rule | Over 1 s old, s | In gaps over 1 s, s | On thumbnails, s | Video, kbit/s |
|---|---|---|---|---|
| 978e3fca | 29.9, 30.8, 35.0 | 28.4, 27.1, 32.6 | 22-24 | 104-128 |
| Less control traffic | 29.0, 29.6 | 27.4, 24.8 | 21-25 | 138-155 |
| Not kept: on any link that has held a packet, only thumbnails after 0.2 s without a report, and 80 kbit/s for 2 s after a pause | 25.3, 26.2 | 22.1, 23.6 | 20-22 | 110-116 |
| The same two rules, only while pauses add up to over 1.5 s | 28.7 (3 s of it for lack of CPU), 26.0 | 26.5, 28.2 | 16-26 | 96-127 |
| A wait then opens only on moving video | 26.6, 26.4, 25.3 | 24.8, 28.0, 26.9 | 25-26 | 102-137 |
| **The signal must be newer than the last packet** | 23.7, 25.4, 26.4 | 23.6, 21.6, 26.2 | 21-31 | 123-133 |

The third row would have lowered the rate after every short pause of an LTE link. The first of its two rules was also built alone, but the host paused in all of those runs.
The steps between the last three rows are within the noise; the logs show that fewer waits open inside a fade.

The two limits apply only in browsers. [On virtual time](fading-links.md#the-sender), with an encoder that follows its plans, such a limit prolonged the
stalls, because thumbnails are too few to end one. That probably holds for a browser's status too. There the age of the picture decided.

## The final check

It ran on main, with the other changes of that hour, and with the scoring of words beside it. Cells are this build / 978e3fca.

| Case | Over 1 s old, s | In gaps over 1 s, s | Other figures |
|---|---|---|---|
| UMTS | 25.0, 26.6, 27.5 / above | 26.4, 24.1, 27.2 / above | The field user's words: 95, 96, 96% |
| UMTS, relayed | 33.5 / 44.3 | 27.6 / 42.4 | |
| UMTS, Firefox | 30.3 / 36.6 | 24.2 / 30.4 | |
| AT&T | 6.5, 6.3, 6.6 / 6.6, 6.6, 6.6 | 6.9, 6.7, 6.5 / 5.4, 7.4, 7.8 | Video 732-747 / 780-800 kbit/s. The expert's words 90, 93, 94 / 96, 98, 97% |

Half of the lost rate on AT&T is the limit after that trace's one pause of 4 s. Recovery at 60 ms took 0.62-0.85 s for a new address (0.80-0.89 before), and 0.17-0.24 s after a blackout (0.20-0.35), at an equal PSNR.

## A suspected loss of the expert's words

Those AT&T runs had not alternated, and two of this build's had a fifth more CPU load. Both builds then ran in pairs, at the same time and with the same script. No run was discarded.

| Calls on four cores | Build | The expert's words, % | Mean | Video, kbit/s |
|---|---|---|---|---|
| Two | 978e3fca | 94.3, 95.3, 95.3 | 95.0 | 796, 761, 767 |
| | This build | 95.3, 98.8, 96.2 | 96.8 | 756, 795, 792 |
| Four | 978e3fca | 90.8, 96.4, 95.2, 92.2 | 93.7 | 628, 696, 724, 736 |
| | This build | 94.2, 92.9, 94.2, 91.0 | 93.1 | 574, 696, 712, 704 |

The difference did not recur, so no code changed. One word is about 1%, and seven pairs cannot exclude a loss of 2%. **With four calls, both builds miss the guard of 95%.**
Of the 73 lost words, 54 were spoken while the downlink dropped no media and queued it for under 0.1 s. That points to the codec, the playout or the recognizer, which were not told apart.
A wrong guess was speech parity, which only 978e3fca had sent for 30 s after the long pause in the first runs. It also lost words while it sent parity.

## What is left

About 15 s belong to the trace's longest fade, in which the uplink delivers almost nothing for 11.5 s. It then needs 3.5 s for its queue: 65 kB of checks
and their answers on the direct and the roaming connection, 30 kB of speech and 14 kB of thumbnails. Closing the roaming connection too would gain
about 1 s, and would give up the quick recovery at a new address, which often follows such a fade. It was not tried.
A wait that the field peer has requested on moving video can still reach the registry seconds later, inside the next fade.
