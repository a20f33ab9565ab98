# Health ends at the screen

## Problem

The expert's worker reported a frame as evidence when its decoder returned it. Three ordinary events stop the `<video>`
element behind that point, and both pages then said "Live" for good:

- Replugging the only headset leaves Chromium's element in error 3, with no picture and no sound. A click did not help.
- After a tab has been frozen, even for 2 s, a plain element with a `MediaStream` presents nothing until it is loaded
  again. The differential test has to restart its own preview and its plain WebRTC element for this reason.
- The browser or the system pauses the element.

## Options for the evidence

| Option | For | Against |
|---|---|---|
| Each frame counts only when `requestVideoFrameCallback` has confirmed it | Exact | Every age and every recovery grows by a screen refresh and two thread hops. Chromium keeps presenting while the page's thread is busy, so a long task would be a false stall for the technician. A hidden page needs a second mode |
| Poll `getVideoPlaybackQuality` | No callback for each frame | From the browsers' documentation, it does not count presented frames of a `MediaStream` alike. Not measured |
| **A frame counts when it has been written to the track, unless the page has declared the player stalled** | No cost on the healthy path. One flag in the engine | A silent stall is known up to half a second late. A pause or an error is known at once |

The third was built. Only the third was measured; the other two were rejected by reasoning. `getPictureAge` follows the
callbacks exactly, so the page's own overlay appears after 1 s in any case.

The page confirms a stall inside `requestAnimationFrame`. Video callbacks run earlier in the same rendering step, so a page
that was busy, covered or hidden cannot produce one. That one rule replaced separate checks for each of those states.

## Restarting

A paused element gets `play()`. One that is in error, or that plays without presenting, gets its stream again. With real
PulseAudio devices, the replugged headset went from 0 frames/s and no sound to 15 frames/s and sound, without a click. In
the closing test the replug leaves no gap of 1 s, and the screen's gaps of 40.1 and 8.1 s were recorded as 40.5 and 8.1 s.

A user's own pause must not be undone, but the event does not say who paused. It is taken as the user's if the page has
transient activation and the element has controls or is not attached.

## Sound before the first picture

Chromium plays no audio of a stream until its video track has delivered a frame. Writing a black frame cures that for
every application, but a page that measures its first picture would then measure the black one. So an attached element
gets its video track with the first real picture, and only an element that the application feeds itself gets black.

## Pictures of a pause

The engine refuses a frame whose capture time lies in a pause. But a browser's capture time is the frame's arrival at
best: Chromium 156 stamps frames on a clock of unknown origin, and `VideoFrame.metadata()` is empty. The camera's own
latency is therefore invisible, and frames of the first 250 ms after a resume are treated as that much older. The test's
camera has a hidden latency of 130 ms.

Guessing that a timestamp near `performance.now()` is on that clock was rejected: a camera whose timestamps start at 0
and that opens 3 s after the page would look 3 s late for the whole call.
