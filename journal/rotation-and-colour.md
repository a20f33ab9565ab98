# Rotation and colour

## Problem

WebCodecs encodes a frame's pixels and drops what describes them. An upright phone was shown sideways, and turning it threw
in the encoder and froze the call for 7 s. Colours were off by up to 27 of 255, because Chromium decodes VP8 as BT.709 and
Firefox as BT.601, whatever the camera delivered.

## Rotation: in the pixels

Sending the angle, as WebRTC does, costs nothing at the sender. But Go peers and deployed browsers would ignore it, and
WebKit does not expose it, so the pixels must be turned for them in any case. One mechanism was preferred to two: a
canvas draws the frame upright, at the encoded size. Turning the camera by 180° now leaves a longest gap of 0.09 s.
Mirroring comes with it, which the browser's own WebRTC does not carry at all.

The price is a draw, a read-back and a conversion for each rotated frame. The draw alone took 4.7 ms at 720p without a
GPU. Nobody has measured it on a phone; if it matters there, signal the angle to experts that announce support, as below.

## Colour: convert, unless the expert applies it

The largest error of six patches, of 255, after a round trip through each browser's VP8 codec, with the decoder configured
for BT.601 with limited range:

| Source | Chromium, as it is | Chromium, through a canvas | Firefox, as it is | Firefox, through a canvas |
|---|---|---|---|---|
| BT.601 limited | 1 | 38 | 3 | 3 |
| BT.709 limited | 25 | 39 | 24 | 8 |
| BT.601 full | 15 | 39 | 15 | 4 |

The first guess, that any encoder turns a canvas into BT.601, was wrong. Chromium makes BT.709 with full range and says
so. Firefox makes BT.601 and reports BT.709, and its decoder's output did not depend on the configured colour space. So
the step from RGB is done in script, where its result is known. That gave errors of 0 to 3 for every pairing.

Converting every frame was then too expensive, since Chromium labels any untagged I420 frame as BT.709, and HD cameras
are BT.709: 9% of a core for a canvas of 640×360, on a loaded machine. A Chromium expert therefore announces that it applies
colour spaces, and the sender then leaves the pixels alone and names the space after each VP8 keyframe.

RGB frames are left to the encoder in the two cases where its result is known: Firefox's, and Chromium's when the expert
applies the colour space that it reports.

A trailer was chosen over bits in the frame header. If the expert is replaced by an earlier release while frames are in
flight, a trailer is ignored by its decoder, whereas new header bits would be read as an unknown codec.

An expert of the earlier release in Chromium still decodes everything as BT.709, so it shows an error of about 22 until it
is reloaded. It was right before only for BT.709 cameras with limited range.

## The hardware VP8 encoder

Its pipeline holds several frames at any load, which the overload detector took for a slow processor. VP8 now asks for
software. H.264 is how an application asks for hardware, so its detector allows for a pipeline. No hardware encoder was
available; the unit test models one.
