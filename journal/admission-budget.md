# A budget that no one-second window exceeds

## Problem

Signaling and relay allocation handle about 400 admissions a second, and a storm queues 8,000. The time to drain
the queue is the freeze of the last session, so unused budget costs directly: 5% is one second. Yet the limit must
hold in every one-second window, across a change of admission leader too, at any rate from 4/s (a scaled-down test)
to 4,000/s.

## Options

The first three rows are arithmetic, not measurements.

| Option | Most grants in 1 s | Use of the budget |
|---|---|---|
| Token bucket, burst of 100 ms | 1.1 x rate after an idle period | 100% |
| Token bucket, burst of one token | rate + 1 | One grant per timer tick: 25% at 4,000/s with 1 ms ticks |
| Log of the last `rate` grants | rate, but all at one instant, and 2 x rate across a failover | 100% |
| Bucket with a 100 ms burst, and the log (chosen) | rate | 98.3-98.5% |

The bucket spreads grants and lets a late timer catch up. The log enforces the window. The measured use is for a
20 s backlog at 4, 7, 40, 400 and 4,000/s, polled at random intervals of up to 20 ms
(`go test -v -run Backlog ./internal/admission`). A 5 ms margin on the window costs 0.5%, the empty start 0.5% and
late polls the rest.

An empty bucket is not enough for a new leader. Its predecessor may have spent a whole burst just before it stopped,
so a window that spans the failover would hold rate + burst. A new bucket therefore starts one burst in debt, which
delays the first grant by 105 ms.

A fractional rate is rounded down, because a window holds whole grants: 5.2/s gives 5/s.

## Queue order

Each class is a slice sorted by the time at which the request was first made. A heap would make insertion cheaper,
but every `QUEUED` reply needs the entry's rank for its estimate, which a sorted slice gives by binary search.
Insertion in the middle happens only after a failover, when resubmitted entries carry their age.

Capacity is per class. With one shared limit, 30,000 standby requests from a quiet cluster could have caused the
refusal of a recovery. An entry whose class rises takes the age of the new request: keeping the age of a standby
request that had waited a minute would put it ahead of every stalled session.

## Where the rest of the rejoin storm goes

Restarts spread over 2 s and a queue of 20 s force 18 s on the last session. From the history of 300 restarted sessions at
15 admissions/s, on a quiet machine:

| Part | Time |
|---|---|
| Queue | 18.0 s |
| First restart to first grant: TCP, upgrade, registration and request | 0.42 s |
| Grant to connected path: descriptions, checks and the handshake, five round trips | 0.43 s |
| Next capture, and the keyframe's transit | 0.18 s |
| Floor | -0.18 s |
| Sum; the measured p99 was 18.80 s | 18.85 s |

The rest is tail. One session in a hundred loses packets while connecting and enters the queue a second late, which gave a
maximum of 19.6 s; with 80 sessions, p99 is that maximum. At scale 0.01 one session needs 1.6 s to open its socket and
freezes for 19.9 s, and the next worst for 18.5 s. With 2,000 sessions at 100/s and an overloaded generator (lag 169 ms), the
queue took 0.3 s longer, the slowest tenth of setups took 2 s, and p99 was 19.3 s.

Two options were computed and not built. Granting on a leadership confirmation that is still valid, instead of a new one
for each batch, would gain about 0.1 s. A burst of 500 ms would gain up to 0.4 s, but the window log repeats that burst
every second, and each new leader would have to start 500 ms in debt.
