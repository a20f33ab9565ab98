# The recording's buffer in a browser, and its player in the console

A technician's page must keep what an outage withholds, across a reload. The rules for that are in `internal/peer/backfill`, which
the Go SDK shares. The browser needed an encoder, a disk and a way to read an upload, within 35 kB of the module's size limit.

## Where the chunks are

| Option | Result |
|---|---|
| A database or an OPFS directory of its own | Not built. It would repeat the fence against a second tab, the reserve for a full disk and the deletion at a session's end |
| A copy of each upload as a transfer's source | Not built. It writes every byte twice, and needs space when the buffer is fullest |
| Entries of the session's file store, under the transfer ID 0 | Chosen. An upload is a view that concatenates its chunks, so hashing and reading are those of any file. The code that deletes unfinished transfers, also in earlier releases, deletes the chunks |

## The encoder

The live encoder is replaced at each keyframe, which makes that smaller but drops the frames that it holds. The recording has a keyframe
each second, so its encoder keeps running. It dropped a picture while three were pending, because Chromium's camera stalls when its frames stay open, and the pending ones at a change of size.
It now queues up to 15 more, as copies.

The later search for the lost pictures compared each stamp that the camera drew with the file. On a machine that ran normally, also beside eight busy loops on three cores, all were
[at the end of the outage](recording-buffer.md#the-pictures-behind-the-keyframe-that-ends-an-outage). While the hypervisor took over half of the processor time, 46 of 743 and 45 of 296 were missing, and the camera itself had delivered far fewer than it should.
The busy encoder explained about 3 and 2 of those. The rest never reached the worker, because the track processor keeps one picture. A longer queue there was not tried: Chromium lets a camera have only two open frames, so it would help only the test's synthetic track.

All runs had the fake camera at 640×360 and 15 frames/s, and four cores of a machine whose load average was 120 to 300.

| Case | Result |
|---|---|
| Chromium, VP8, an outage of 60 s | 893, 894, 899 and 900 of 900 frames. In the last three, logging showed 4 pictures in all that the busy encoder dropped, and stalls of the camera of up to 0.45 s |
| Firefox, 15 s | 218 of 225 frames |
| H.264, 8 s | 118 of 120 frames |
| AV1 requested | Through the SFU the page sent VP8, so the recording's AV1 encoder has never run |
| The browser is killed after 15 s of outage | The last 0.95 s before the kill is lost |
| The processor time of the whole browser, direct and then recorded at the SFU | 455 to 608, 512 to 613 and 497 to 582 millicores. Three runs under heavier load added 216 to 334 |

Those heavier runs also listed 0.5 s as `lost` once, and twice the 2 s between the click on Leave and the session's end. Neither cause was established.

## What failed

- The SFU's status was JSON. `encoding/json` was already imported, so I guessed that it was free. The linker had been removing its decoder, and
  the module grew to 1,601,098 bytes gzipped. With a binary status it has 1,493,690.
- The browser test waited for ten new chunks of any kind. On an overloaded machine the camera delivered one picture in 16 s, chunks of speech ended the
  wait, and the test failed in 1 of 21 runs. It now waits for the camera's chunks. Another of those runs never became healthy, at a load average of 220.
- A notice of two sentences covered the picture on a screen of 320×560.

## Metered connections

The page marked no uplink, so it uploaded on cellular links. Marking a cellular uplink `metered` would also have held the user's photos and changed the choice of routes,
so the recording has its own list of uplinks. A blocklist would upload before the page has classified a route, and wherever the browser says nothing. So it is an allowlist that starts empty.
The price is that Firefox always needs a click, and a technician who ignores the notice loses the outage. `effectiveType` describes speed, not cost, and is not used.

Chromium on Linux named the test's interface `ethernet`. The cellular case was tested with a replaced `navigator.connection.type`, and the ICE costs with the constants of libwebrtc's `network_constants.h`: no phone and no Safari was run.

## The console

A media element cannot send an API key. A key in the URL would reach logs, and a cookie or a signed URL would be a second kind of credential. So the console
fetches a file into a Blob, and playback starts only after the whole download. The console redraws each second, but a new manifest starts an assembly, so
it requests one only when the call's state changes or the operator asks.
