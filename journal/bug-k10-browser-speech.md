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

## Firefox muted steady tones

**How it showed.** Most pairs of tones kept their level. A tone with its octave, which a new encoder got after near silence, did not: at 16 kbit/s in packets of 40 ms,
14 of 48 signals fell by about 12 dB or more, for up to 1 s. None did in packets of 20 ms, or in Chromium.

**Cause.** It is inside Firefox's encoder, and was not isolated. The options `application` and `signal` had no effect on its output, and a lower complexity muted more.

**Fix.** Firefox keeps packets of 20 ms on a slow route.

**Cost.** Twice the packets there, and 16 instead of 13 kbit/s of payload for those signals. Others took up to 29 instead of 20.

**Test.** `web/test/browser/steady-tone.test.ts`.

## Silence after Chromium's audio service is killed: not reproduced

A tester once measured none for 25 s, through an `AudioContext` of its own. With PulseAudio devices and a recording of the speaker, the sound of both directions was back
within 2 s of SIGKILL, in one run. The measuring context had probably stopped.
