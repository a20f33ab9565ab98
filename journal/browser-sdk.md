# Browser SDK

The video pipeline below has since been replaced; see [browser-data-plane.md](browser-data-plane.md).

## Problem

Users are in browsers, and recovery logic must exist once. The engine plans a frame before it is encoded and is told
when it is decoded. A browser shows a script neither moment directly, and throttles a hidden tab's timers to 1 Hz.

## Video

| Option | Outcome |
|---|---|
| WebCodecs over a data channel | Not built. It fits the engine exactly, but SCTP carries 0.13-0.20 Mbit/s at 600 ms and 1% loss, less than the minimum video bitrate |
| Native RTP, with `requestVideoFrameCallback` and `framesDecoded` as evidence | Not built. Portable, but the callback is silent in a hidden tab, the counter cannot say which frame decoded, and the track changes with each path |
| Native RTP, with decoded pictures read by `MediaStreamTrackProcessor` in the worker and written to one `MediaStreamTrackGenerator` | Chosen. Each picture's RTP timestamp names its header, hidden or not. The price is Chromium only |

The sender asks for a plan when a frame is already encoded (`internal/browser/framegate`). A skipped frame breaks the
chain, so the next frame sent is a keyframe. Chromium's encoder can pause on a dead link, which would look like a dead
camera, so the camera's own frame counter is polled. It keeps counting with no sender attached (6 frames per 300 ms).

Wrong guesses:

- Audio from a Go peer vanished after a path change. Go gives every path's track the same ID, and Chromium's
  `addTrack` ignores a duplicate ID. The old track is now removed first.
- A new NAT address was expected to recover through relay migration. In the logged run a path restart won (2.0 s),
  probably because Chromium checks an idle standby only every 2.5 s. Migration with Chromium is therefore not proved.
- A real encoder on a still scene sends far less than planned. The allocator subtracted the planned rate, so a file
  moved at 0.3 Mbit/s on a 5 Mbit/s link. Simulated encoders had hidden this. After the fix: 3.3 Mbit/s.

## Storage

`chunkstore` fences by renaming a directory, which OPFS cannot do. `filestore` is a smaller store under the same
executor: a start count in IndexedDB, a stolen Web Lock as the notice, and OPFS's exclusive handles as the fence. It has
its own worker, because `flush()` blocks. A source is copied to OPFS, since a `File` from an input does not survive a
reload and a `FileSystemFileHandle` needs a new permission prompt.

Copying and hashing 2 GiB; anonymous memory of the whole browser, 355 MiB before; one run each on a loaded machine:

| Variant | Time | Peak |
|---|---|---|
| `Blob.arrayBuffer`, Go's SHA-256, each buffer detached after use | 85 s | 1,787 MiB |
| A BYOB reader, hash-wasm, each buffer detached after use | 37 s | 3,769 MiB |
| The same with reused buffers, moved to the storage worker and back | 22 s | 427 MiB |

Detaching was meant to free memory early and did not. The likely cause is that Blink keeps its own reference while V8
stops counting the bytes, so no collection is triggered.

## Shipping the page

| Option | Outcome |
|---|---|
| `dev` builds the module on demand | A release binary has neither the source nor Go |
| Assets built only for releases | `go run` in a checkout would need Node.js |
| Committed, reproducible assets with a CI check | Chosen. Each regeneration adds 1.1 MB to the history |

The module had 1,174 kB gzipped, too near the 1.2 MB limit for a growing engine. `-tags=purego` saved nothing; disabling
inlining saved 71 kB. Its CPU cost was not measured alone.

## Freeze beside a plain page

The figures are in `docs/performance.md`. Freshness is read from a time code in the displayed pixels, not from the SDK.
The plain page has ideal signaling: its offer arrives one link delay after the outage ends. With that it wins after a
20 s blackout (0.3-0.5 s against 0.7-1.0 s), because it restarts ICE under its existing DTLS session, while the SDK's paths
have expired and it first needs a real WebSocket and then new handshakes.
