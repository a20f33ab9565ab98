# Bug 101: `doctor` fails a working site if the first node has no relay

**Found by** an independent model tester, at bfc521f.

**How it showed.** The relays could not reach one signaling node. When that node answered first, `doctor` tested no relay and exited 1.

**Cause.** It kept the first list of endpoints, even an empty one.

**Fix.** It keeps the first list that has a relay, and asks the other nodes until one has.

**Cost.** A cluster without any relay is reported only after every node has answered or timed out.

**Tests.** `TestRelayIsCheckedAlthoughTheFirstNodeHasNone`.
