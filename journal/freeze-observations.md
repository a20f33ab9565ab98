# Freeze records from observations

## Problem

The expert, the field peer and the shard leader each wrote finished freezes, and the registry arbitrated among them. The first report won, so each
party waited for the others by a delay of its own, and each new fault needed a new case. Four wrong answers were open:

| Trigger | Result |
|---|---|
| The expert and every node restart in a freeze, and the nodes' time changes | 21.1 s were stored as 15.1 s, unmarked |
| The expert returns from an absence, and changes devices within 0.5 s | The absence had no record |
| The technician's program is closed, and the waiting expert is offline for 15 s | One freeze was two records |
| A colleague takes over | The record said that the expert's app was reloaded |

## Options

| Option | Verdict |
|---|---|
| Fix each case locally | Cheapest, but two earlier attempts at the first case left 10 and 7 of 12 runs wrong; see [the earlier entry](bug-k09-approximate-freezes.md) |
| Store every interval of moving pictures | Not built. A working call would write to the registry. Instead, two pictures without a wait between them count as movement |
| Observations without the instance's generation | Rejected on paper. A replaced device shows pictures after its successor has registered, which would close the successor's wait |
| Immutable records, written once the evidence has settled | Rejected on paper. An expert can return after hours, so the result would again depend on the order of reports |
| Revisions as further `freeze.recorded` events | Rejected. Existing receivers would count a freeze twice |
| **Observations, merged by union, and one function that derives the records** | Chosen. A revision has an event type of its own |

A measured freeze is final, and is replaced in the timeline by its two pictures. So a session that only stalls keeps one observation, however many records it has.

**Clocks.** The origin of the shared clock is its ID. A timeline keeps its first clock's time, and guesses the shift of a later clock until a peer states it. A restarted
peer states a step only if its wall clock shows that there was none. A step that arrives after pictures on the new clock is ignored, because final records cannot move. The record then stays marked.

## Results

| | Before | After |
|---|---|---|
| Seeds of `TestFreezeRecordsMatchUnderRandomFaults` that fail, of the first 1,500 | 1 | 0 |
| Approximate records in those | about 9, from 12 in 2,000 | 5 of 1,570 records |
| Revised records | | about 1 in 100 |
| The expert reloads or changes devices behind a long queue; the technician's device sleeps during a reload | Approximate | Exact |
| Lines outside `legacy_*.go` and the tests | 2,301 | about 2,600 |
| One leader with its registry and gateway, on a busy machine: a healthy report | 2-7 µs | 2-7 µs |
| The same for a whole freeze of 8 s, with three commits in both | 0.23-0.26 ms | 0.48-0.56 ms |

The aim of less code was missed. The arbitration and the estimators shrank, but revisions (150 lines), the steps between clocks (120) and the validation of observations (45) are new.

The test now bounds a marked record's error: it may miss only the time without an expert whose store survived, and may include only pictures of which no report could tell.
Seed 896 had an expert that lost power 2.6 s into a freeze, and a record that was marked and 1.5 s short. The seed's faults have moved since, so
`TestRestartedExpertsFreezeIsExactOrMarked` scripts them.

**Cost.** A report has about 9 more bytes. Each restart of the expert costs one more request, in which the field peer states the last picture. It used to pass that to the
next instance in its heartbeats. An ended session keeps two observations. A working call commits nothing more.

## Failures and wrong guesses

| What happened | Cause | Fix |
|---|---|---|
| A freeze until a leave had a second, presumed record | A picture dated 1 ms after the wait's start was handled after the wait had closed the gap | Events before the end of a closed gap are ignored |
| A restart's record grew by 0.5 s when old observations were deleted | The deleted range of pictures also started the next gap | The range keeps its last picture |
| An acceptance test saw an estimate before the restarted expert's measured record | The registration carried the leader's observations | New estimates wait up to 5 s for the new instance's report |
| One of 8 seeds of a call on a 24 kbit/s downlink froze for 4.3 s | Each pong had 6 more bytes. Over 48 seeds the sums were 14.7 s against 11.5 s | The ID is sent once for each socket |
| Of 1,500 new seeds, 21077 had a marked record although the field peer survived | Two nodes restarted while the third was paused, and dated a registration by a clock that no peer ever saw | A node states the step when it returns to the older clock |
| The field peer's "no later picture" also covered instances that started later | It was a flag | It names the generation up to which it holds |

The simulation was also run with the previous engine against the new nodes, and the reverse. That found three faults in the conversion of finished freezes.

- Guessing the generation of an earlier field peer's picture failed twice. By the time of the admission, 8 of 500 seeds failed, mostly for that reason. By its status, more did: that
  peer stays healthy for a moment under the new epoch. Such a picture now has no generation, and merges only with one of the same time.
- A reload that waited 20 s for its registration became an absence, although the expert had stated that there was none.
- The closure of a replaced device, which fell inside its successor's wait, became an absence at the session's end.

With the previous engine, 4 of 600 seeds keep a marked record although a peer survived. Three follow a restart of all nodes, whose step that engine does not report. With the previous
nodes, a freeze across the expert's restart depends on the leader's estimate, and more of those records are marked or merged until the upgrade ends.

## Open

Of 3,000 new seeds, 21077 is described above, and 40441 still fails: a freeze of 2.7 s has no record. All nodes lost power, and the shared clock kept its ID but lost 2.2 s. The likely cause is a reading
of the old clock that the mesh delayed until after the restart: `TestDelayedLastReadingOfAStoppedNodeDoesNotSetItsClockBack` shows that this has exactly that effect, and is expected to fail. The previous
release adopted such a reading too. A node could adopt only a reading that answers its own, but earlier nodes send no such answer, so that needs a format. It was not tried.

A registration's wait is clipped alone, to the predecessor's last reported picture, and so dates a handover without that picture's error. Joining the parts of a wait before clipping fixes that,
but marks the exact record of a change of devices behind a long queue as approximate. It was not kept.
