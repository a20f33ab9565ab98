# A recording from immutable segments, assembled on request

A recording existed only in the expert's browser, where 32 of 87 s were missing after two outages. The SFU and the storage existed.
The options below were compared by reasoning; only the chosen design was built and measured.

## Who muxes, and when

| Option | Problem |
|---|---|
| The SFU writes WebM as it receives | An upload that comes later cannot be inserted, and a dead SFU leaves half a file |
| The SFU assembles at the call's end | It has no disk, may be dead, and the last upload may reach another SFU hours later. That needs a job queue in the registry |
| **Any signaling node, on request** | The first request waits: 2.5 s for 10 minutes and 17 s for an hour, from SeaweedFS |

The output is a pure function of immutable objects, and its key has a hash of their keys. Two nodes that assemble at once write the same bytes,
and a late upload gives a new revision. No state is in the registry except the periods. For the same reason live segments need no fence: each assignment writes below its own random prefix.

A bucket needs the size and the digest before the content, and a node's only disk holds the registry's log. So the assembly reads the segments again instead of
writing a temporary file: once for the index, once for the digest, once for the upload, and for WebM once more for the position of the cues. Up to 32 segments are read ahead.
The live heap peaked at 23 MB for 10 minutes and at 32 MB for an hour. The library's reflection (`ebml.Marshal`) was the largest part of the CPU time.

## Splicing

The first idea was "an upload wins wherever it exists". That loses video: an upload overshoots the gap by up to a second, and so hides the live keyframe
after the gap, which may be the last one for minutes. "Live wins" fails at the other end, because the upload's keyframe precedes the gap.
The rule that works is the greedy cover of intervals: sort all runs of decodable frames by their keyframe, and move to a run only if it ends later than the current one.

Frames that follow a gap without a keyframe can be decoded only if nothing has been spliced in before them. The SFU stores them, for devices that
upload nothing, but does not report them as durable, and asks for a keyframe. So a device always fills up to a live keyframe.

The tests compare ffmpeg's hash of every decoded picture with that of its source, for VP8, H.264 and AV1, across a change of size.

## Faults with real processes

One run of each, with a Go technician at 15 pictures a second, VP8, and a directory as the storage. Each picture had a label, which was counted in the file. ffmpeg decoded every file.

| Fault | Pictures | Missing | Twice |
|---|---|---|---|
| The SFU is killed | 162 | 0 | 0 |
| The SFU is drained | 168 | 0 | 0 |
| The storage fails for 15 s | 385 | 0 | 0 |
| The same, and the SFU is killed after 10 s of that | 385 | 0 | 0 |
| The only expert is cut off for 33 s | 533 | 0 | 0 |
| An outage of 60 s, in which the expert's program restarts and the storage fails for 45 s | 1,126 | 1 | 0 |

The missing picture was about half a second after the link's return, within a `live` interval. Most likely rate control skipped it: a gap of up to 0.5 s is not filled, because each such gap would cost a second of upload and a keyframe.

## One time for one capture

Each SFU estimates when a device's clock read 0, and the estimates differ by milliseconds. With those differences, speech that is both live and uploaded would be in the file twice.
The assembly gives all estimates within 2 s the first one's value. A wrong guess was that the instance ID identifies the clock: a device's standby leg has another ID on the same clock.

## Speech

Players play one audio track, and mixing needs an Opus decoder and encoder. At first no well-kept pure Go library was known, so the first track selected packets with the SFU's own rule for a
listener with one slot, and lacked overlapping speech. `pion/opus` v0.2.0 has both, without cgo or further dependencies, from the project whose WebRTC stack is already in use. The first track is now the mix.
Each speaker keeps a track with the original packets. Gaps are filled with Opus's silent packet, so that a player that ignores timestamps stays in step.

| `pion/opus`, on one core, with synthesized speech from libopus at 16 and 24 kbit/s | Result |
|---|---|
| Decoding | 295 to 347 times real time |
| Encoding, at the complexities 0, 2 and 5 | 101 to 130 times real time, without a trend |
| Signal-to-noise ratio of the second encoding | 23 dB at 32 kbit/s, and 26 dB at 48 |
| 496,806 random packets | No panic and no invalid sample. The mixer still recovers from one, because it runs in a signaling node |

A file takes up to three passes, so the first keeps its mixed packets for the others. An hour with two speakers still takes 56 s instead of 17 s, and 61 MB instead of 32.
Mixing only where speakers overlap would save the encoder's part, and was not built: each switch between two encoders' packets disturbs the decoder.
Floating-point results may differ between processors, so a node that finds another's file now takes the manifest's hash from that file.

## Containers

`mediacommon` was already a dependency and derives the MP4 headers of H.264 and AV1, but MP4 has no usual mapping of VP8, and WebM does not allow H.264. So there are two writers.
`ebml-go`'s block writer needs a seekable output for cues, so its `Marshal` is called for each cluster.

Chromium reported the right duration of all three kinds of file, sought across their changes of size, and played them to the end. No other player was tried.

## Speech from before the notice

The independent check found that an expert whose link was down across a start had 10.7 s of speech recorded before their indicator appeared: the backlog arrives after the outage.
The SFU now records only speech that was captured after it could tell that device. A successor assumes that everyone present was told, or each failover would lose speech.

## The recording as a viewer

An SFU pauses the technician while no expert is present, and a further track is sent only to subscribers. Instead of a case in each rule, the recording is one more `Member`.
Its picture counts as fresh only when no expert is present. Otherwise it would make the technician `healthy` while the expert sees nothing.

## What a review broke

A model that had not written the code reviewed it. Each fault had a failing test first.

| Input | Fault | Fix |
|---|---|---|
| The reserved MIME type from an expert, in a call without a recording, or above 16 MiB | The transfer was accepted, although no list or assembly would have the file | The registry fails the offer |
| A deletion during an assembly of several files | The assembly failed, and left its first file | A failed assembly checks for the deletion too |
| A slow SFU's segment after a deletion | The recording returned | A tombstone for each writer. One for the call would hide what is recorded after a restore. A writer with no segment at the deletion gets none |
| An upload of 600,000 tiny packets in 2,000 overlapping pieces | The assembly had not ended after 30 s. Each piece parsed the whole segment, and sorted all waiting packets | Pieces have byte offsets, and the packets wait in a heap |
| An upload of two frames, 9.5 s apart | It counted as one run, and replaced the 90 live frames between them | A gap of over 6 s ends an uploaded run |
| 256 tracks before the camera's first frame | The camera was `lost` | The limit does not apply to the camera |

After these fixes, 64,811 assemblies of randomly damaged uploads in the three codecs gave no error and no panic.
With real processes and SeaweedFS, once, the file had each of the 469 pictures around a kill and restart of the storage exactly once.

An outage of 10 s after a stop or the experts' pause leaves 150 pictures in the uploaded segments, and a satellite link leaves 5 or 6 without an outage. No live segment had any.
The device is told that the recording has stopped, and not when. The SFU that receives an upload lacks the pauses that its predecessors saw. So either filter needs a new message or state; [the SFU now has that state](recording-redaction.md).

The review repeated [the measurement of the live picture](recording-buffer.md) with its own patch of the simulation, on virtual time, with one expert behind an SFU.

| Excess freeze in `regional-flap` | Not recorded | Recorded |
|---|---|---|
| The largest of about 60 calls, seeds 1 to 3 | 0.175, 0.077, 0.096 s | 0.398, 0.236, 0.268 s |
| The 99th percentile of about 230 calls in a run of 40 s, seeds 1 and 2 | 0.172, 0.106 s | 0.104, 0.124 s |
| Their mean | 0.016, 0.016 s | 0.014, 0.017 s |

The small runs missed the goal of 0.2 s by one call or more each, and the larger ones did not confirm that. Neither the uploads' gate nor the removal of the SFU's keyframe requests changed the freezes in the runs that compared them.
In one run of `everyday-links` with 102 calls, four goals that held without the recording were missed: three on the narrow satellite link, and the policed sites' longest gap (1.6 and 2.8 s). One went the other way.
