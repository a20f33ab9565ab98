# Bug 42: dropped packets counted as 20 ms each

**Found by** an independent model tester.

**How it showed.** With packets of 100 ms, up to 400 ms of speech was dropped without `audio_dropped`.

**Cause.** The listener knows only the number of skipped packets, and assumed their duration.

**Fix.** It takes the duration from the median of the last three steps between timestamps.

**Cost.** The listener keeps three steps. Until two have arrived, a packet still counts as 20 ms.

**Test.** `TestDroppedPacketsCountWithTheirDuration` in `internal/harness/simulation`.
