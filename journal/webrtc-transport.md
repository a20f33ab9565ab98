# Keeping the light transport as slow as the real one

This describes an earlier design. path-keys.md describes its successor.

## Problem

Large runs use the udp transport. Its results count only if it is not more than 20% faster than webrtc.

## Decision

Both transports run the same `driver`, `ice` and `media` code. They differ in one interface: webrtc encrypts through a
pion PeerConnection; udp sends four dummy handshake flights on the same retry schedule, and charges the same header bytes.

Median (maximum) of 20 trials, 20 Mbit/s, 1% loss, both peers behind NATs, on a shared 32-core machine at load 66:

    GALEWRIGHT_MEASURE=1 go test -v ./internal/transport/udp ./internal/transport/webrtc -run Measurements

| ms | udp, 60 ms RTT | webrtc, 60 ms | udp, 600 ms | webrtc, 600 ms |
|---|---|---|---|---|
| Open to first frame, direct | 355 (390) | 328 (540) | 2,762 (2,953) | 2,738 (2,756) |
| Open to first frame, relay | 328 (406) | 363 (379) | 2,497 (2,688) | 2,625 (2,809) |
| New address to keyframe, relay | 167 (200) | 163 (208) | 971 (1,075) | 969 (1,013) |
| 100 segments after a 10 s blackout | 75 (78) | 88 (110) | 347 (355) | 347 (348) |

Tuned pion with its own sockets took 296 / 2,728 ms direct and 449 / 3,933 ms through a relay in an earlier spike,
where the far peer held the allocation. Two connected ends hold 14 KiB and no goroutine on udp, and 394 KiB and 34
goroutines on webrtc. udp does not model SCTP acknowledgements, which add about 3 kbit/s to an active path.

## pion settings

| Setting | Reason |
|---|---|
| No interceptors; streams delivered from `BufferFactory` | The default interceptors doubled memory (1,197 against 585 KiB a session) |
| Detached data channel | 126 KiB a session |
| No DTLS cookie exchange; SCTP SNAP | One and two round trips |
| The first authenticated check selects the pair | The expert would otherwise start DTLS a round trip later |
| DTLS retry after 200 ms | The default of 1 s made the worst setup 1,361 ms at 60 ms RTT |
| No limit on binding requests; no ICE timeouts | With 7 requests, a setup during a blackout stayed dead (40 of 40) |
| Replay windows of 2,048 packets | The default of 64 is 400 ms of video, less than a satellite round trip |
| SCTP windows of 16 MiB, RTO of 1 s | See sctp-datagrams.md |

Parity travels in RTCP APP packets, and only to a peer whose description announces this package. For a browser's
sender the expert returns transport-wide feedback and receiver reports: Chromium's target passed 1.4 Mbit/s within
5 s of its start, and it decoded its own video after two Go peers had reassembled and packetized it again
(`GALEWRIGHT_TEST_CHROMIUM=chromium go test ./internal/transport/webrtc -run Chromium`).
