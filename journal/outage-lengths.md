# Very short and very long outages on a satellite link

## Under a second

Six outages of 0.3-0.6 s cost a session at 615 ms of round trip 6.4 s of excess freeze, against a goal of 4 s. The sender
retransmitted the whole gap, twice because the second request follows after 150 ms. Those frames arrived stale. Meanwhile
the expert had declared a stall and adopted the wait attempt's epoch, whose keyframe queued 300 ms behind them.

Answering a gap of 16 packets and 750 ms with a keyframe is not enough by arithmetic: that keyframe arrives 240 ms after
the expert has fenced its epoch, which leaves about 5 s. So the expert now also lets the field peer adopt first whenever
video packets arrive, not only while frames are fresh. Together the two give 2.5 s. They were not measured separately.

Some sessions also moved to the relay although the direct path had returned. The apparent cause is a burst that queues
between the probes of the two paths, which gives the spare its lead of 150 ms. A working path now gets 450 ms.

## Three minutes

One transfer of `long-outage.yaml` was unfinished 40 s after its link returned. We suspected a stuck transfer, but it was
moving at the file's full share, 730 kbit/s. It had 2.6 MB left, which takes 28 s at that rate. Signaling and the handshake take
5 s, and the estimator's ramp cost another 5.5 s and was restarted once.

The restart came from a needless move. A direct path opens two NATs, so it connects 0.4 s after a relay path that started
with it. The ladder took the relay, and returned 5 s later.

| Change | The transfer at 230 s |
|---|---|
| None | 86% saved |
| A connecting path gets one round trip after the spare; a direct path grows at the full gain up to the previous route's rate | 77%: the spare's earlier probes still won, and later |
| A path that has just connected also gets time for its first probes (chosen) | Completed at 229.5 s |

The margin is one lost handshake packet. More would need a smaller share for video, which we did not trade for one
scenario. The cost is one round trip for a session that loses its direct route during an outage of over 15 s.

The same goal was missed again at e8733bb, on WebRTC. A copy of the scenario with 90 sending sessions in the longest outage ran for 40 s more. All 318 files completed, and
no session's saved progress paused for more than 4.2 s after its link had returned. (The generator's lag of 80 ms made that run formally invalid.) On GEO, files of over 1.5 MB got
550 to 720 kbit/s, which is about 3.2 MB in the scenario's last 40 s, while up to 4.5 MB can be left. Six of 55 such sessions needed up to 9 s more. So the
goal depends on which file is in progress when the link fails, and nothing was changed.

## A dead signaling node during a transfer

A peer whose video flows waits 2 s longer for a pong, to spare a slow node. With the idle ping interval and dials to a
second dead node, one sender saw no saved progress for 9.8 s. During a transfer a working node sends progress about
every second, so the silence before the ping now counts toward those 2 s. The same scenario then gave 7.2 s.
