# K10: a browser lost speech, or understated its delay, without a report

**Found by** an independent model tester; see `independent-check-browsers.md`.

## A suspended browser lost its backlog

**How it showed.** After SIGSTOP for 5 s, a Firefox listener was current again within 2 s, without `audio_dropped`.

**Cause.** The worker discarded packets, uncounted, while the worklet had rendered nothing for 1 s. After a suspension, the backlog can
arrive before the device asks for samples. The earlier guess, that the browser renders the missed time at once, was wrong: in both browsers the
context's clock stayed 5 s behind.

**Fix.** Packets wait up to 2 s for the worklet. Those that wait longer, and those in a decoder that fails, are counted as dropped.

**Cost.** A speaker that returns plays up to 2 s of backlog first.

## A starved browser understated the delay

**Cause, by reading.** The reported backlog was the worklet's own queue. It omitted the packets in the decoder and the blocks in the worklet's port.

**Fix.** The worklet counts the blocks that it has received, and the worker adds the wait of the oldest that it has not. The original run with a
starved Firefox was not repeated, so a queue inside the browser may also have contributed.

**Tests** for both: `web/test/unit/audio-receiver.test.ts`.
