# A peer that waited alone held a relay's drain

An independent model tester ended one peer of a call and ran `cluster drain` for its relay. The command was still waiting after 400 s.

**Cause.** A session moves only with both peers, and the probes of the remaining one counted as traffic.

**Fix.** During a drain, traffic below the rate of video does not count on the path of an `absent` session. The path stays reserved until the relay exits, and a peer that
returns gets new paths anyway. A call whose peer is only cut off still holds the drain, since it may return on that path.

**Cost.** None. **Test.** `TestPeerThatWaitsAloneDoesNotHoldDrain`.
