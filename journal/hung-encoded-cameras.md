# A hung camera whose pixels the SDK never sees

## Problem

Behind `ForwardFrame`, or without a fingerprint, a hung camera stayed `healthy` unless two H.264 keyframes of a detailed scene were equal and every frame between them was
tiny. [The earlier attempts](bug-k07-hung-camera-without-pixels.md) used only sizes, which cannot tell an empty frame from one with a little noise.

## What the frames show

The SDK now reads each slice header and the data up to the first coded macroblock: `mb_skip_run` for CAVLC, and the one context of `mb_skip_flag` for CABAC. A VP8 frame is
empty if its token partitions are. That also gives the quantizer, which was the missing evidence. These are quantizers and bytes of predicted frames at 640 by 360 pixels:

| Encoder | Hung | Working, with `noise=alls=3:allf=t` |
|---|---|---|
| x264, 400 kbit/s with a buffer limit | Falls to 0, then repeats the same 254 or 270 bytes | 20, about 3,000 |
| x264, CRF 23 without lookahead | 20, empty; keyframes keep changing | 28, about 1,500 |
| x264, quantizer 26 | Empty, with equal keyframes | Empty or 10 to 18, with new keyframes |
| libvpx, 500 kbit/s | Falls to 4, then repeats the same 215 bytes | 11, about 3,500 |

So a constant input has two proofs: frames without new data at a quantizer that would show noise, and equal keyframes. Without either, 5 s without a change is frozen.

## Options

The test had 11 encoder settings and 2 scenes, each hung for 15 s after motion, quiet with `alls=2`, noiseless with a blinking box of 12 pixels, and noiseless with a counter.

| Rule | Result |
|---|---|
| Every empty frame is a repetition | Not built. A quiet scene at quantizer 28 is empty for 2 s at a time |
| The two proofs, with 0.5 s | The counter was frozen for about a second or more in 6 of 22 runs, because refinement after a keyframe hides its steps |
| And 3 s once a scene has changed in steps (**chosen**) | 17 of 22 hangs are found, 15 of them within 5 s. No quiet scene is frozen. The counter is frozen for a second or more in 1 run, and the box in 8 |
| One small step in a converged picture is refinement (**chosen**) | Hung streams with a buffer limit returned to `healthy` for a second in 1 of 9 runs of 33 s, instead of 2. The return of a camera can take 2 s longer |
| A fine H.264 quantizer is at most 18 instead of 20 | It lost the hang at CRF 23. At 20, three frames in a row called a quiet scene frozen, so six are required above 15 |
| Few bytes at a very fine quantizer are proof | Not built. A noiseless counter has the same sizes as a hung picture's refinement |
| Decode the pictures | The earlier entry shows that refined pictures differ too |

The other five hangs never converge: the encoder has bits to spare, and spends 2,000 new bytes a frame at quantizer 0, or a few hundred in VP8. They stay `healthy`, so the status says that the capture is unverified.

A wrong guess: equal keyframes should have equal CABAC data. x264 writes a pseudo-random bit when it flushes, so the last two bytes of a slice are ignored.

A blank wall at quantizer 28 encodes to the same bytes whether the camera works or not. It used to be exempt, which also exempted a decoder that outputs one colour. It is now frozen.

## Loops of pixels

The window of fingerprints was 32. A window of 128 called the browser tests' own card frozen, whose animation has 64 pictures. Every exact loop looks like a ring of stale buffers,
so the limit is a judgement: up to 60 is frozen, and a longer loop is unverified. Every 16th fingerprint is kept for that, which costs 1 KiB and covers 2,048 pictures.

## A player in another window

Each window has its own `HTMLMediaElement.prototype`. The SDK now wraps the `srcObject` setter in every frame and popup. A page can create a frame and assign the stream in one task,
so `contentWindow`, `contentDocument`, `open` and `requestWindow` are wrapped too.
