# A second standby, and relays that are only late

## Problem

A relayed session had one relay. When it died, the session needed a retirement (1 s), an admission and a handshake: p99
4.4 s for one relay and 13.4 s for a third of them, at scale 0.25.

All figures below are single runs of 10,000 sessions on 3 signaling and 8 relay machines, at byte scale 0.01 with 5% WebRTC.

## When the second standby is admitted

The scenarios join sessions at the full budget, so the 2,500 second standbys need another 25 s of it.

| Option | Result |
|---|---|
| Before joins | Every session is covered at time 0, but the p99 join time rises from about 4 s to 27 s |
| Under the join's own admission | Not built. It would make 500 allocations a second from a budget of 400 |
| After joins (chosen) | A relay that dies 20 s after the last join finds about a tenth of the relayed sessions uncovered: p99 1.1 s |

At scale 0.01 one relay is a third of all, so the p99 always meets those sessions: 1.8 s. The timelines of the two that we read
show the second standby still queued at the crash. With the crash at 32 s instead of 20, the p99 is 0.

Asking 3 s after any move to a relay also spent admissions on sessions that returned to their direct path seconds later:
0.054 a session in `degraded-uplink.yaml`, against a goal of 0.05. A session whose direct path has ever worked now waits 15 s.

## A cascade

With three of eight relays dead, the p99 was first 39 s, and 14 s in a shorter run. The relay machines had two cores,
most of which a user-space tunnel took. A busy relay's report came just over 1 s late, and it was alive again 250 ms
later. By then its 1,500 paths were retired for good: their traffic moved to the remaining relays, their standbys were
dropped, and the next relay was late. The admission queue reached 9,800.

| Option | Verdict |
|---|---|
| A longer timeout | Adds the same time to every real relay loss, and only moves the threshold |
| Keep a retired standby until its replacement exists | Still spends an admission for each path, and holds a drain |
| Reinstate the paths when the same incarnation reports again, and keep a retired standby for 3 s (chosen) | Two commits a path and no admission |

With reinstatement and four cores for each relay, the p99 was 4.4 s and no relay dropped a packet. The two changes were
not measured apart. What remains is the budget: 314 sessions lost both relays, and need 3.1 s of admissions after the
1.3 s in which the loss is detected.
