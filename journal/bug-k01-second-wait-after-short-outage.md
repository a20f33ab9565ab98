# K1: one short outage opened two attempts

**Found by** CI, once, in `TestNewAddressHealsWithinItsPath/no_standby/udp`.

**How it showed.** The field peer got a new address, and its route was dead for 1.6 s. A wait with `VIDEO_STALLED` recovered.
117 ms later the field peer opened a second wait with `FILE_STALLED`, which recovered after 147 ms.

**Cause.** Video needs half a round trip to resume. A file needs two: a query and its inventory, then a segment and its
report. The first attempt was therefore complete while the file's timeout of 1.8 s, which had started with the same outage,
was still running. `recovery.Machine.detectFailure` took every transition from no stall to a stall for a new failure, which
requires a new epoch. That epoch also discarded the inventory, so the second attempt delayed the file that it was meant to heal.

The address change only happened to give an outage of the right length. A sweep of plain blackouts from 0.8 s to 2 s in the
simulation showed the second attempt in a window that widens with the round trip:

| Round trip | Outages with two attempts, for an upload |
|---|---|
| 60 ms | 1.48-1.66 s |
| 210 ms | 1.2-1.6 s |
| 610 ms | 0.86-0.98 s |

**Fix.** `health.Verdict.AwaitsFile` is true while an expected file has no progress under the epoch. An outage does not end while
that holds, and a file stall inside it is no new failure. It still gets an attempt of its own if it outlasts the recovery by 1 s and a
round trip, as any other stall does. None of the sweep's 732 runs then had a second attempt.

Rejected without a trial: completing every attempt only after file progress. The receiver sees progress half a round trip
before the sender, so the race would only have become narrower.

**Cost.** Beside a file, `healthy` returns with the file's first progress, if that is later than the moving picture.

**Tests.** `TestOneOutageOfVideoAndFileOpensOneAttempt` and `TestFileThatStaysStalledAfterAnOutageGetsItsOwnAttempt` in
`internal/harness/simulation`. The acceptance test is unchanged.
