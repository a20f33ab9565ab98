# A peer that waited alone held a relay's drain

An independent model tester ended one peer of a call and ran `cluster drain` for its relay. The command was still waiting after 400 s.

**Cause.** A session moves only with both peers, and the probes of the remaining one counted as traffic.

**Fix.** During a drain, traffic below the rate of video does not count on the path of an `absent` session. The path stays reserved until the relay exits, and a peer that
returns gets new paths anyway. A call whose peer is only cut off still holds the drain, since it may return on that path.

**Cost.** None. **Test.** `TestPeerThatWaitsAloneDoesNotHoldDrain`.

## The fix let a relay exit under a slow call

**Found by** an independent model tester, with a call of 50 kbit/s whose peers could not reach signaling. Such a call also reads `absent`. Each of its relays exited
within 30 s of SIGTERM, and the picture stopped for 36 s. Release bfc521f waited.

**Cause.** The rate alone told probes from a call.

**Fix.** Traffic counts at any rate if an allocation has both sent and received in the last 3 s. A lone peer's traffic flows one way.

**Cost.** None. **Test.** `TestSlowCallWithoutSignalingHoldsDrain`.
