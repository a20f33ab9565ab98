# A corpus of links

## Problem

The estimator had grown from 25 to 73 constants, each written for one trace or one run. Eleven of its 16 special rules
could be disabled without failing a test, and the test that bounded its measurements used one seed and failed on 7 of 20
others. Its link model had only tail-drop queues, and its only competitor was Reno.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What runs | The whole engine in the simulation; two data planes | Data planes. A case of 60 s takes 65 ms of CPU, so 2,100 cases take about two minutes on a few cores. It therefore misses recovery steps, which the scenarios cover |
| Split | By seed; by seed and recording | Both. AT&T is for tuning, and Verizon and UMTS are held out |
| Oracle | An optimal schedule; the link's capacity | The capacity in steps of 100 ms, less loss, headers and speech, and at most the demand. It ignores repair, so lossy links score 80-85% at best |
| "No worse" | Any difference; a paired bootstrap | A bootstrap of the paired cases with a tolerance. Two builds that differ in nothing important differ by up to 0.5 s of mean stall on 40 sites, because one case decides it |
| CoDel | A real dequeue; a decision on entry | On entry. The pipe knows when a packet reaches the head, so the real-time shaper gets CoDel without a timer |

Per-flow queues need a real dequeue, so only the virtual link has them. Scenarios have `codel` and `policer_kbps`.

## The competitors against Linux 7.3

The kernel's TCP ran through a TUN device and the same link model on the real clock: 5 Mbit/s, one run of 60 s each.
The kernel's share counts payload, and the model's counts headers too, which explains 3 points.

| Flows | Round trip, queue, ms | Share of the first: model, kernel | Mean queue, ms |
|---|---|---|---|
| Reno | 60, 200 | 100, 97 | 139, 138 |
| CUBIC | 60, 200 | 100, 97 | 163, 160 |
| CUBIC | 300, 50 | 96, 89 | 14, 12 |
| BBR | 60, 200 | 97, 94 | 64, 75 |
| BBR | 300, 600 | 92, 92 | 60, 28 |
| CUBIC, Reno | 60, 100 | 55, 49 | 78, 73 |
| BBR, CUBIC | 60, 40 | 93, 89 | 30, 28 |
| BBR, CUBIC | 60, 500 | 38, 47 | 418, 417 |
| BBR, CUBIC | 300, 300 | 74, 66 | 213, 205 |

## What it found at once

The estimator of a457f88 dropped 40-48% of its packets at policers, and stalled for 6-9 s of 45 there. It kept 2% of the link
beside BBR and 13-16% beside CUBIC at p10, and under 350 kbit/s it delivered 43% of the frames.

## What it missed

The first corpus had sites of at most six calls. A controller that was better in every family collapsed with twelve calls in a
short queue and at a full relay, which only the fixed tests showed. The family `large-site` was added for that. A collapse from
10 Mbit/s to 64 kbit/s with the whole engine also showed a fault that no case of the corpus has. The fixed tests and the
scenarios are therefore still needed.

## Automatic tuning failed

An evolution strategy with antithetic pairs on fresh cases ran 252 pairs over 75 values. The largest z-score was 3.2, which
is barely above chance, so none of its values was used. Near a working design, single values hardly matter, and
every gain came from reading the timeline of a family's worst case.
