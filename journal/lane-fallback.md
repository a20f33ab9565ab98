# A call without lanes

## Problem

A link that fell back to the data channel stayed there and reported nothing. A slow permission prompt in Firefox was
enough to cause that, because a suspended `AudioContext` gives the lanes no frames.

## Returning to lanes

| Option | Judgement |
|---|---|
| Return as soon as the lanes have frames | Rejected on paper: it loses everything if the frames leave and never arrive |
| Send every datagram on both for a while | Rejected on paper: it doubles the load of a link that is already in trouble |
| A probe of three bytes on a lane, which the other end answers | Chosen. An earlier release ignores it, and both ends then stay on the channel as before |

A browser answers on the channel, so that each direction decides for itself. A Go peer answers on its lane and follows
the browser's choice, so its answer proves both directions.

## The standards-only mode

At 600 ms with 1% loss, SCTP's window carries about 100 to 200 kbit/s on each peer connection, and halves without notice.
The engine then moves among the routes, and about 12% of its packets are dropped in front of the channels. The only
parameter on our side is how much may wait there. Two runs each of `speech-loss1-600`, on a machine that was 77 to 95% busy:

| Buffer | Words up, % | Words down, % | Seconds of 75 in gaps over 1 s | Frames/s |
|---|---|---|---|---|
| 4 kB | 95, 99 | 89, 93 | 34, 18 | 1.8, 3.5 |
| 16 kB, kept | 96, 98 | 91, 92 | 9, 12 | 4.0, 5.0 |
| 64 kB | 93, 97 | 88, 87 | 16, 7 | 5.2, 6.4 |

A shaper of 120 kbit/s that all channels share was expected to stop the moves, since the engine would see one narrow link.
It was far worse: 49 and 34 s in gaps against 6 and 11 s beside it, and speech later by 0.6 to 1.1 s. The moves are how the
call uses several SCTP windows. Not built: a route of its own for speech, whose small window would then suffice.

The mode is off by default because lanes carry the full picture on that link.
