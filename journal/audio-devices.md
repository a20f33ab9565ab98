# The way from the audio worklet to the speaker

## Problem

With PulseAudio devices, Chromium took 300 ms from mouth to ear, against 165 ms in a plain page. The first seconds could play
10% too high, a replugged headset stayed silent, and sound returned up to 1.2 s after a system unmute.

## Options

One page looped its microphone to its speaker. Each cell is the delay of eight clicks, in one run.

| Way | Chromium, ms | Firefox, ms |
|---|---|---|
| A MediaStreamAudioDestinationNode and an element | 115 to 165, varying | 55 |
| The same, after setting `srcObject` again | 160 | |
| The same, in a context without a sink | 139 | |
| A MediaStreamTrackGenerator and an element | 146 | |
| `context.destination` | 94 | 63 to 66 |

The varying delay is the element resampling a local track to follow its clock, which is also the wrong pitch. So Chromium plays
through `context.destination`, and Firefox through the element. A call then measured 193 ms against the plain page's 161.

The element must keep the track, because applications record and meter it there. Muting the element would have taken `muted` away
from the application, so its `volume` is set to 10^-6. A change to any other value hands the sound back to the element.

## A replugged headset in Chromium

| After the context's `error` event | Result once the device is back |
|---|---|
| `resume()` at once | It runs on a silent substitute for good. Neither suspending it nor changing its sink helps |
| `resume()` during `setSinkId` | Its clock stops |
| `setSinkId({ type: "none" })`, `resume()`, and later `setSinkId("")` | It plays. Without a device, the last call rejects, which is how a dead speaker is detected |

On Linux the device list changes only after `enumerateDevices`. The context starts without a sink, so the microphone never depends
on a speaker, and the output can be opened after the microphone, as Android's echo canceller needs.

## The microphone

- On a busy machine the delay was 400 ms. The likely cause is that each missed deadline of the context leaves samples in the buffer
  of the MediaStreamAudioSourceNode. The node is now replaced when the context's clock has lost time, and a busy machine gave
  172 ms. The buffer for jitter shrank in the same step, by about 10 ms.
- Chromium updates `track.muted` once a second. Samples that are not zero are now sent whatever the track says.
- A mute sets the input's gain to 0, and an unmute restores it only after the input's latency. Capture times alone would let the
  encoder's state, and any unknown buffer, carry muted sound into the first packets.

## A mistake

Reading `AudioContext.outputLatency` every 200 ms, for lip sync, froze 4 of about 20 calls in Firefox at their start. The main thread
waited for the audio server, the graph's thread for a mutex, and the server's callback for the graph. Without the read, 26 of 26 calls
started, as did 40 of 40 before the change.

## CPU

One Chromium in a call without video, in percent of a core, on a busy virtual machine where each wake-up is expensive. One run of 15 s each.

| Sound | Whole browser | Engine worker | Worklet | Codec threads | WebRTC and IPC threads |
|---|---|---|---|---|---|
| Both muted | 31 | 7 | 5 | 2 | 4 |
| Silence | 35 | 9 | 6 | 3 | 5 |
| A tone both ways | 64 | 22 | 8 | 7 | 12 |

So the cost is in the 50 packets a second of each direction, each of which crosses the worker about three times. Withholding silence
removes 29 of the 33 points while nobody talks. Packets of 40 ms should halve the rest, but add 20 ms, and the delay is already 30 ms
above a plain page's. Opus in WebAssembly inside the worklet would save two crossings for 168 kB. Neither was built.
