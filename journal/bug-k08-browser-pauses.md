# K8 in browsers: the player undid a pause, and a slow camera leaks one

**Found by** an independent model tester, from `presented-pictures.md`.

## The player's restart undid the user's pause (fixed)

**How it showed.** An element with `controls` that was paused without a click, as by a media key, played again at once.

**Cause.** A pause counted as the user's only with transient activation. The choice was also a field of `Player`, which is discarded
when the element leaves the document, and does not exist until the SDK has found the application's element.

**Fix.** With `controls` or in picture-in-picture, every pause is the user's, unless an error, the stream's end, the element's removal or the
autoplay policy explains it. The choice belongs to the element until its next `play` event.

**Cost.** A pause by the system of such an element now needs the user's play button. Both users get `player_stalled` meanwhile. An element without
controls, such as the call page's, is still restarted, since its user would have no such button.

**Test.** "keeps a pause that the user makes without a click" in `web/test/browser/hidden-media-state.test.ts`.

## A camera that hides over 250 ms of latency (a limit)

**How it showed.** With a hidden latency of 3 s, the expert saw pictures of a pause of 2 s after the resume.

**Cause.** Such a camera delivers exactly the frames and timestamps of a prompt camera whose scene happens 3 s later. The SDK cannot tell them apart,
so it withholds either too little from one or too much from the other.

| Option, judged by reasoning | Why not |
|---|---|
| A longer margin | It only moves the limit, and delays every resume |
| Reopen the camera at each resume | The application may own the track, and a queue before a virtual webcam survives it |
| `captureTime` of `requestVideoFrameCallback` | It starts at the browser's driver at best, after that queue |

**Test.** The margin is now configurable. "a camera sends no picture of a pause if cameraLatency covers its hidden latency" is in the same file.
