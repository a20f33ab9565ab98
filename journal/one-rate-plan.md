# One rate plan for a device's legs

## Problem

Video on a direct or standby leg and a file on the primary leg had a controller each. A cap on the file, derived from the video's rate, was meant to divide the uplink.
`BenchmarkFileBesideLeg` (virtual time, 12 seeds, 90 s) showed that it did not: the cap lifted whenever the video fell below half its estimate, which is just when the file had displaced it.

## Decision

The video's route counts the other leg's segments as its own packets: in its pacer, in flight, and as bytes that passed before its next packet. Its estimator thus controls both as one flow, and
frames are planned as beside a file of the same session. The file's own estimator stays, for a bottleneck on the way to the SFU.

| Video and file, kbit/s | One session | Two legs, with the cap | One plan |
|---|---|---|---|
| 300 kbit/s; gaps over 300 ms | 212, 54; 0.6 s | 151, 104; 18.6 s | 209, 53; 1.6 s |
| 600 kbit/s | 367, 179 | 247, 291 | 371, 162 |
| 2 Mbit/s | 1,024, 813 | 1,307, 509 | 1,016, 734 |
| Geostationary satellite | 1,033, 756 | 1,411, 327 | 1,020, 736 |
| UMTS recording | 465, 210 | 367, 239 | 467, 181 |
| Verizon recording | 1,271, 3,245 | 570, 3,906 | 1,254, 2,690 |
| AT&T recording | 651, 586 | 631, 399 | 696, 323 |

| Variant | Result |
|---|---|
| Each route counts the other's packets | The file gets the lesser of two noisy estimates: 108 at 600 kbit/s, and 167 on AT&T |
| Only the file's pacer binds the file | The video falls to a half or a third |
| Only the video's pacer binds it | 515 on AT&T, but nothing guards the path to the SFU |
| One plan whatever the links | A viewer on 600 kbit/s cut the file on 8 Mbit/s from 6,849 to 220. The legs now stay apart if the file's link rate is over twice the video's |
| One plan whatever the media | One frame a second cannot measure the segments between frames: 4,541 instead of 7,249. It now needs four plans a second |

With real processes at 600 kbit/s (`BenchmarkStoredUploadBesideDirectLeg`, one run), the video now gets 353 of a session's 363 kbit/s, instead of 259.
On a fading link the file's own estimator still costs it up to 45% of its rate in one session.

## The rate after an SFU's death

Over a satellite, the next chunk was saved 5.8 s after the last. Segments flowed again after 1.4 s. But the new route sent three packets in its first round trip, started at 400 kbit/s, and soon shared that with the returning video.

| 30 calls on a geostationary satellite, one seed | Save gap: median, maximum | Video in the next 15 s, kbit/s |
|---|---|---|
| Before | 5.5, 6.3 s | 778 |
| New routes start at 65% of the uplink's delivered rate | 4.2, 5.7 s | 878 |
| Instead, each leg inherits that rate at a switch, after its first report | 5.1, 6.1 s | 847 |
| Both, and files need no confirmation on such a route | 2.7, 3.8 s | 669: the two legs overfilled the link |
| **The first, and no confirmation** | 2.8, 3.6 s | 895 |

On a new seed that gave 2.6 and 3.8 s instead of 5.2 and 6.6, and after a silent crash 3.5 and 4.1 s instead of 6.0 and 7.2. `stored-uploads` has 2.9 to 3.6 s on four seeds.
Three calls on one such link still take up to 8 s: each has under 65% of 600 kbit/s, so a chunk alone takes about 3 s.
