# Bug 88: a steady satellite link of 128 kbit/s froze the picture

**Found by** an independent model tester.

**How it showed.** With default settings and speech, and without a fault, the median of nine calls was frozen for 25 s of 60.

**Cause.** The first overflow of the queue made reports overdue. The engine asked for checks, which were answered in time, so
the transport suspected a firewall and opened up to eight fallback routes over the same link. Each later loss let one of them
look better. The payload moved to it, often at the start rate of 400 kbit/s, and overflowed the queue again.

**Fix.** A route counts as slow while its rate is under 200 kbit/s, its loaded round trip is over 290 ms, and its link is not
much faster. Other routes of the same uplinks then cannot outrank it by their predictions until it is silent. They are probed
every 4 s, and no checks are requested while it is answered.

| Variant, on real processes | Median of nine calls: seconds frozen of 60, for each run |
|---|---|
| None | 25.2 |
| No trial of TCP on a long route, which was the first guess | 13.3, 12.3 |
| No checks, and fewer probes | 11.4 |
| The route is kept | 5.3 |
| Both | 1.4, 2.5 |
| Both, judged by the link's rate instead of the route's | 5.0, 4.6 |
| Both, unless the link has over 800 kbit/s (kept) | 1.5, 1.6 |

Without the last condition, sixteen calls on one link used only 30% of it. No family of 50 held-out corpus cases is
significantly worse, and the mean stall of `narrow` fell from 1.4 to 0.7 s. The simulations have no fallback routes, and so
had hidden the bug.

**Cost.** On such a link, the standby takes over from a dead route after 1.5 s instead of at most 0.5 s.

**Left.** The worst of nine calls is still frozen for 5 s of 60.

**Test.** `TestOverflowOfASlowLinkCausesNoChangeOfRouteAndNoCheck` in `internal/peer/engine/dataplane/route`.
