# K14: a gap of 32,768 packets broke a browser's path

**Found by** an independent model tester, in the documented limits.

**How it showed.** After that many lost packets, none could be decrypted until recovery replaced the path.

**Cause.** SRTP infers its index from 16 bits, and browsers lack RFC 4771.

**Fix.** The first guess was that only a new path helps, since a browser's receiver cannot be changed. But its sender can keep the gap short.

- Go keeps one encrypted probe in 16,384 packets until it is answered, and resends these checkpoints on a silent route.
- A browser cannot resend ciphertext. It counts the packets since its last answered probe, and moves to the data channel at 24,576.
- Go also tries the next rollover counter, which bridges up to 65,535 packets from a browser.

**Cost.** One small packet in 1,024 from a browser, with its answer, and a copy of each such packet in Go. If a browser's probes stay lost for
over an hour while ICE still works, that route to another browser stays on the data channel.

**Tests.** `TestChromiumReceivesItsEchoAfterALongGap` loses 150,000 packets toward a real Chromium. `gap_test.go` beside it adds loss, replay and forgery.
`TestBrowserPacketFormatSurvivesLongGap` is unchanged. The browser's rule has only unit tests, in `web/test/unit/link.test.ts`.
