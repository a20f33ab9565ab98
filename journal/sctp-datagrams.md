# Datagrams over pion's SCTP

## Problem

The engine paces and retransmits for itself, and needs a data channel that acts like UDP. A stock unreliable channel
stalled for 5-10 s after a 10 s blackout. A 1 MiB floor on the congestion window and a 1 s RTO limit fixed that in an
earlier spike, but at 600 ms RTT a reliable channel beside it still delivered nothing for 20 s in 7 of 20 trials.
All figures are for pion/sctp v1.12.1 with 1% loss each way.

## The tail at 600 ms

Two bare associations, ten 1,000-byte messages a second per channel, a blackout of 10-11 s, in a scratch copy of the library:

| Variant | No fresh reliable message in 20 s | Worst otherwise |
|---|---|---|
| Reliable channel alone | 0 of 40 | 3.6 s |
| Reliable and unreliable channel | 40 of 100 | 19.8 s |
| The same, burst limiter disabled (the first guess, wrong) | 39 of 100 | 18.2 s |
| The same, FORWARD-TSN also passing acknowledged chunks | 0 of 100 | 4.8 s |

Abandoned and reliable chunks alternate. A FORWARD-TSN stops at the first reliable chunk, even an acknowledged one, so
the cumulative acknowledgement advances by two chunks a round trip. Each step restarts the retransmission timer, which
fired once in 20 s. Only that timer repairs a chunk whose first retransmission was lost.

We use one unreliable channel and no reliable one, so the tail cannot occur.

## Two more traps

Medians of 20 trials at 60 / 600 ms RTT, each change measured alone (`TestMeasurements`, see webrtc-transport.md).

| Measure | Without | With | Plain UDP |
|---|---|---|---|
| Burst of 100 segments after a 10 s blackout; change: wait until each datagram has left | 291 / 1,677 ms | 93 / 346 ms | 75 / 346 ms |
| Ten probes a second each way; change: one SCTP control packet per 200 ms | 12.5 / 74.6 kbit/s | 11.2 / 11.9 kbit/s | 8.2 kbit/s |
| Bytes added to 1.8 Mbit/s of segments; same change | 15.6 / 15.4% | 9.4 / 9.4% | 8.6% |

1. After a probe timeout pion sends 1.25 to 4 packets per wake-up of its write loop, whatever the window, and
   consecutive writes share a wake-up. `datagramChannel` gives each datagram its own. The cost is a goroutine switch
   per datagram: one path carried 130-136 Mbit/s on loopback, on a machine at twice its cores in load. A stock channel
   reached 371 Mbit/s in the spike, on a less loaded machine; the two were not compared in one run.
2. pion abandons an unreliable chunk as it sends it. It therefore answers every SACK with a FORWARD-TSN while data is
   in flight, and the other end answers that with a SACK. `controlLimiter` drops the surplus in the socket layer. It
   recognizes those packets by their encrypted size, because pion has no hook or setting for them. The conformance
   test `BoundsControlTraffic` is there to catch a new pion version that changes the sizes.

A browser's own congestion window still governs what the browser sends.

## Between two Go peers: no SCTP

A transfer must be no slower than a stock channel although it also hashes, syncs and verifies, so it cannot share that
channel's cost per packet. SCTP adds nothing that an unreliable datagram needs. Peers that both announce it now put each
datagram in an SRTCP APP packet: 32 bytes of framing instead of 69, no acknowledgements and no wait per datagram.

Unshaped, three alternating runs of `bench/bandwidth`: 134-151 Mbit/s before (400 MB, 0.43 of the stock channel in the same
run) and 418-458 Mbit/s after (2 GiB, 1.41). The second figure includes the estimator's handling of pauses, which was
not timed apart, and its larger file spreads the 3 s ramp more thinly.

RTP would save another 4 bytes, but its 16-bit sequence number cannot bridge a gap of 32,768 packets; SRTCP sends its whole
index. A private cipher below pion would save two goroutine switches, at the price of a protocol that nobody has reviewed.
Neither was built. The data channel remains for browsers, and the conformance suite runs on both.

## After the PeerConnection was removed

Datagrams now travel as SRTP payloads (path-keys.md), and SCTP is only a browser's fallback. Both workarounds remain, in
`dataChannel` and `chunkFilter`. They now sit above DTLS and read the chunk type, instead of guessing from encrypted sizes.
