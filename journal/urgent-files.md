# Urgent files

## Problem

A photo is the answer to a bad link, but 1 MB took 49 s at 500 kbit/s, because video kept its minimum bitrate of
250 kbit/s. With packet headers the photo alone needs about 18 s of that link, so 25 s leaves video and speech about a
quarter of it. Video must still move: below about 4 frames a second it counts as stalled.

## Options

Times are for 1 MB at 500 kbit/s beside video and speech, at round trips of 60 and 600 ms. No run stalled.

| Option | Result |
|---|---|
| Pause video while the file moves | Rejected on paper. It saves about 3 s more, but the expert loses the picture |
| No priority, with the present rate controller | 39.8 s in Chromium at 60 ms, one run |
| Video keeps a third of its frames, each at the minimum bitrate | 24.0 and 25.8 s in Chromium, one run each, with the earlier rate controller |
| Video keeps 12% of the rate, and shrinks to a thumbnail (chosen) | 22.2-22.4 and 23.6-24.1 s in Chromium; 21.0-21.1 and 22.1-22.3 s in Go; three runs each |

The third row remains for an application that sets its own minimum bitrate, which forbids the thumbnail. In the
simulation it takes 24.0 s at 50 ms and 26.0 s at 610 ms.

Ordering the transfers was not enough to put the photo first. The send buffer already holds 128 KiB of the other file,
which is 2 to 6 s on such a link, so urgent chunks have their own read budget and enter the buffer at its front.

Urgency is stored with the outgoing file and not in the registry. Only the sender acts on it, and so it also works with
nodes and receivers of the previous release.
