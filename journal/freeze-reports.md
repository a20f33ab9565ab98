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

## Dates, crashes and sleep

**Problem.** Of 1,654 records in the [independent check](independent-check-speech-and-outcomes.md), 8 were dated 2.8 to 5.2 s late,
7 were lost to a crash of the expert, 6 absences had no record, about 10 pairs were merged and 2 were shorter than 1 s.

| Fault | Change |
|---|---|
| Dated late | Pongs carry the cluster's time, so a report's transit no longer counts |
| Lost in a crash | The expert stores a freeze while it lasts, and its heartbeats name the newest unreported one |
| No expert for over 15 s | The time is listed as an absence |
| Merged | A picture of an older epoch is no evidence, but it ends a freeze |
| Over 64 pending | 1,024 are kept and sent in batches. Beyond that the nearest are merged, which keeps the total |

The seeded test now draws every link fault, and crashes of both roles. It omits only steps of a node's clock, which defines the
dates, source edits, and sleep of the expert's device. Its 150 default seeds pass, but 19 of 6,000 failed.

In 7 of those the technician's device had slept with its clock stopped, so it understated the age of the last picture. Three such
freezes, of 6 to 11 s, had no record.

| Option | Result |
|---|---|
| Add the possible sleep to the age | Not built. A browser cannot tell sleep from a step of its wall clock, which would invent a freeze |
| **The field peer states no age after a possible sleep of 1 s** | Chosen. The 7 pass. Approximate records rose from 36 to 42 |

12 of 6,000 seeds still failed, and none of their wrong records was marked.

## The last picture before a restart

**Problem.** The timelines of those 12 seeds show five causes.

| Seeds | Cause | Change |
|---|---|---|
| 2035, 2538, 5396, 5813 | Both programs crashed. The leader knew only when a healthy report had arrived, and forgot the field peer's when that restarted | Both peers' reports date the newest picture. The leader keeps the latest date, and the range in which later pictures are possible |
| 2949, 3416, 5695 | The field peer had missed heartbeats, but its time always won | A dated time of the leader wins if it is 1 s later |
| 2939, 5767 | A late picture sent no heartbeat, and one of an older epoch was ignored | The end of a freeze sends one, and its picture counts under any epoch |
| 1208, 4720 | A frame was judged by the camera's newest picture, so those inside the encoder counted as repeated once the camera stopped | Each frame is judged by its own capture |
| 5385 | Only the leader's memory held the start of an absence | It is committed |

| Option for the date | Result |
|---|---|
| The expert stores the time every second | Not built. Every working call would write, and a second device gains nothing |
| The date is part of the report | Not built. Every report would differ from the last, and so lose the cheap renewal |
| The gateway forwards only a date that is late | Not built. An overloaded gateway would make more work for itself |
| **The gateway takes the date out of the report, and renewals carry it** | Chosen. It adds 6 bytes to a renewal and 7 to a report. Its CPU cost was not measured |

Marking every start that the leader could not bound gave an approximate record in 17 of the first 1,146 seeds, above the test's 1%. Three changes
together brought that to 19 of 2,720: a closed field peer also ends the range, the field peer's attempt commits its date, and a new leader accepts that date.
The same attempt now commits the expert's open freeze, which was lost if the expert and the leader failed in its first 10 s.

Two runs on fresh seeds then found further kinds, each now a scripted test:

| Fault | Change |
|---|---|
| The new instance dated the field peer's picture 2 s late, by a delayed heartbeat | That heartbeat has the cluster's time |
| Behind a queue of seconds, the last heartbeats never arrived | The record is approximate |
| The leader had missed the end of a freeze, and its old start was used | The start lies after that end, and is approximate if the range is long |
| After two reloads, the first instance's start passed for a picture. A second device knew of no earlier picture at all | Approximate, since the registry knows that the session has worked |
| A freeze before an absence was lost if the returning instance crashed too | That instance stores it |
| A replaced device had announced a freeze, but not its end | It is recorded as approximate |

**What failed.** Preferring the leader's later time erased a freeze that this very picture had ended (seed 100891). Letting the leader
split a freeze at a picture in a frozen report helped only when a status change happened to send one, and was removed. A report at every end of a
freeze would close that gap, but adds an urgent message for each session to a regional recovery, so it was not built.

| Seeds | Code | Failed | Approximate records |
|---|---|---|---|
| 1 to 6,000 | Before | 12 | 42 |
| 200,001 to 212,000 | Without most of the second table | 7 | 70 |
| 1 to 6,000 | Final | 1 | 41 |
| 300,001 to 312,000, not used for any change | Final | 3 | 104 |
| 1 to 6,000 | 3ed3d2b, whose other changes give seed 1194 another timeline | 0 | 40 |

**Left.** In all four of the last failures the expert changes devices, and only the replaced one knows what it showed. In 1194 it showed pictures for 0.4 s after its
replacement. In 301513 the registry was down and both peers changed devices, so 5 s of moving pictures are recorded as a freeze. In 302496 and
306998 a freeze that it could not report is missing. Accepting records from a replaced instance would recover some, but breaks the fence.

Earlier runs had three other kinds. A power loss milliseconds after a single picture merges two freezes if the heartbeat is lost too (101166, 205773). In 101640 the test does not count
the first picture of a restarted, hung camera. In 103746 it ends before the last freeze is reported.

    go test ./internal/harness/simulation -run FreezeRecordsMatchUnderRandom -v -seeds 6000
