# Freeze reports

**Problem.** With both links down, freezes of 10.3, 21.3 and 78 s showed in the console as 0.2, 1.0 and 1.8 s. The
registry knew only attempts, and an attempt begins when a peer reaches a node, which is when the outage is over.

| Option | Result |
|---|---|
| The server alone, from health leases | Not built. It cannot tell a signaling outage from a freeze, and reports are 2 s apart |
| Both peers report | Not built. The field peer knows frames only through heartbeats, and two reports need merging across clocks |
| The expert reports | Exact, but a restart of the expert or the end of the call loses the worst freezes |
| **The expert reports; the registry estimates what it cannot** | Chosen. The estimate rides on commands that exist (attempt, degradation, registration), so it adds no commit |

A report is one deferrable commit. Start times on the expert's monotonic clock also serve as the key against
duplicates, so there is no sequence number. An age inside the request would have been wrong: a request keeps its content
when it is resent after an outage. The message carries the clock instead.

Measured once, with real processes, WebRTC and shaped links, both links down and the expert's signaling down 5 s longer
(`go test ./test/acceptance -run Freeze -v -outages 10s,21s,78s`, 32 shared cores at load 80):

| Gap at the decoder | Recorded | Error of the start |
|---|---|---|
| 10,212 ms | 10,212 ms | +9 ms |
| 21,212 ms | 21,212 ms | +8 ms |
| 78,344 ms | 78,344 ms | +12 ms |
| 7,581 ms, across a crash of the expert | 7,733 ms, estimated | -22 ms |

The last row is a good case: the call had just reported. With a stopped `send` process the open estimate began 753 ms late.

**What failed.** Killing both `send` and `receive` left an unfinished freeze of 1.005 s that nobody had seen. The estimate
ran from the expert's last healthy report to its last message, and saves follow a report by up to 2 s. An expert whose last
report is healthy now contributes nothing.

**Left.** Reports wait in memory, because a stored monotonic time means nothing to the next process. Keeping the estimate
until the report arrives would cover that, but would turn every attempt without a freeze into a false one.

## Reloads, failovers and late calls

**Problem.** The estimate rode on attempts and on the session's absence, and each was wrong somewhere. A dead field
peer made the session absent, which stopped the count at 15 s although the expert waited. A new leader knew no time of
the last picture, so a restart without a majority left no record. A later freeze cut off the start of an open estimate.
A call at a round trip of 1.3 s never had a fresh frame, and so never a freeze. Any reported duration was believed.

| Option | Result |
|---|---|
| The expert stores its open freeze | Not built. A crash of a healthy expert still has no start, unless every call syncs every second |
| The state machine keeps estimating from attempts | Not built. A late call has an attempt open all the time, and a deferred wait has none |
| **The leader follows the expert's reports; the field peer remembers the last picture** | Chosen. Two independent sources, and no commit for a freeze under 10 s that the expert reports itself |

A freeze is now a gap between new pictures of any age. A late but moving picture is therefore no longer recorded as one.

A seeded test compares the records with the decoder's own gaps under random faults. Of its first 1,000 seeds 29 failed,
most of them because a device slept with its clock stopped, which is no freeze. The rest, and later runs, found these:

| Wrong guess | Error | Change |
|---|---|---|
| Both sources are times at which the picture moved, so the later is nearer | 4 to 6 s: a report that TCP delays through an outage is dated late | The field peer's time wins |
| A heartbeat's age bound corrects its delay | 10 s: a new instance's bound can be loose | Half a round trip, and the earliest result |
| A report may be written to any open socket | 2.4 s | It waits for a socket whose pong is not overdue |
| Storing after 2 s is soon enough | A freeze lost in a crash | 1 s |

**Left.** If both programs and the leader fail, the freeze counts from the new instance's start. Heavy loss on the
expert's link can still delay a report, and so its date, by seconds.
