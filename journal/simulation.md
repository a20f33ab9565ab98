# Whole-system simulation

## Problem

Each package had its own tests, and the load test ran the whole system, but at one schedule of faults per minute and
without replay. Nothing covered two or three faults that overlap within a round trip, across packages.

## Options

| Option | Result |
|---|---|
| The SDK and `signaling.Node` under `testing/synctest` | Not built. It virtualizes time, but not goroutine order or `select`, so a seed would not replay |
| The I/O-free cores on one event queue, with a second driver | Chosen. The node's routing moved to `signaling/router`, which both share. The SDK's goroutines stay uncovered |
| A model of the chunk store | Not built. An in-memory file system is as short, and lets the power fail between any two system calls of the real store |
| Real ICE and TURN | Not built. Their drivers own sockets and locks. A model with checks, 15 s expiry and migration replaces them |

No product code depended on map order: the replay test passed on its first run.

Each seed enables 2, 4, 8 or all of the 31 fault kinds, because frequent crashes would otherwise cut short the states
that need a 15 s or 30 s timeout. In two thirds of the seeds, a new grant or transfer state may start a fault within
0.1 to 500 ms.

The first version cost 98 ms of CPU a seed, 69% of it in the nodes, mostly for Raft heartbeats. Drawing shorter fault
phases, and fixing the bugs that made 10% of the seeds fail, gave 71 ms. Nine seeds in ten now use three nodes.

## Bugs found

Each has a regression test that was seen to fail without the fix: numbers 9, 18 and 19 in `engine/health`, 15 in
`engine/bandwidth`, the others in
`simulation/regression_test.go`. Rates are approximate.

| | Seeds | Bug | Fix |
|---|---|---|---|
| 1 | 1 in 100 | A gateway whose clock was over 5 minutes behind answered `TOKEN_INVALID`, which ends a new instance for good | It answers `TOKEN_EXPIRED`, so the peer tries another node |
| 2 | 1 in 600 | A shard leader whose clock was an hour ahead answered a first join with `SESSION_NOT_FOUND`, also final | The same. A token that really is too old is now retried, so the status shows the refusal |
| 3 | 1 in 70 | A file accepted just before the session ended got no terminal state | The peer fails unfinished transfers at the end |
| 4 | 1 in 500 | Partial files stayed on disk if the session ended during a disk operation or while the receiver was down | The engine stops after the removals, which need no epoch |
| 5 | 1 in 170 | After an offline leave, the engine woke every millisecond | It ignores the data plane's deadline while not admitted |
| 6 | 1 in 1,000 | If an instance's first update was lost, it adopted the grant without entering the epoch, and sent under epoch 0 | It ignores an update with a gap until it knows its generation |
| 7 | 1 in 3,000 | The monotonic clock stops in a sleep, so the expert then reported an old frame as fresh, and the field peer was healthy | The frame's age includes any fall of the delay baseline |
| 8 | 1 in 4,000 | After the sender slept, the clock offset looked like a queue, and files stayed at 64 kbit/s | A flat delay above the round trip becomes the base delay |
| 9 | 1 in 4,000 | A baseline taken inside a queue lost its error bound on a path with a lower round trip | The bound falls only as far as a probe proves |
| 10 | 1 in 5,000 | Still: a path opened inside a queue raised the shared baseline. Both peers were healthy in a 10 s gap without fresh frames | One baseline per path |
| 11 | 1 in 18,000 | A queue older than the first heartbeat made the expert's reports look 2 s younger | Round trip beyond 1.4 s counts as age |
| 12 | 1 in 7,000 | Caused by fix 10: after a sleep, a path's baseline fell only with an answered probe | It falls with every probe |
| 13 | 1 in 13,000 | A rise of delay on an idle path was never rebased, because that needed a rate below the minimum rate | The minimum rate suffices |
| 14 | 1 in 13,000 | In the checker: each abandoned join doubled the linearizability search, until it timed out | A request ends when its instance is seen replaced, which is also stricter |
| 15 | 1 in 43,000 | A first report that was late on the way back counted as a forward queue, and video at its minimum kept the drain from ending | A flat delay that the round trip lacks becomes the base delay |
| 16 | 1 in 16,000 | A queue that started while the expert slept was hidden by the stopped clock, so attempts recovered on late frames. A short sleep of a sender still slowed its transfers | The system clock counts sleep; see below |
| 17 | 1 in 48,000 | A late heartbeat of a replaced instance restored a pause that it had neither stored nor committed. The peers then disagreed for good | An announced intent of an older generation is ignored |
| 18 | 1 in 65,000 | Every round trip of a path had queued, while one datagram had crossed with less delay. The baseline rose above that datagram's, and frames 1.4 s old were fresh (seed 338890 at 57b1d13) | A rise needs a confirmed minimum round trip; see `health-signals.md` |
| 19 | 1 in 65,000 | After an address change inside a queue, one queued sample replaced the minimum round trip, and an attempt recovered on late frames (seed 357381 at 57b1d13) | The same, and the rise at a route change is bounded |

The expectation was bugs in the registry's preconditions, the admission tickets and failover. There were none. Six of
the 19 involve a clock that steps or stops, and three the end of a session.

## Failures that were the tests'

- The checker assumes one disk per role and measures only the newest instance. The history now has the decodes of an
  older expert until the newer one connects, and no writes of an earlier device.
- A file whose `SendFile` returned a storage error may fail after a restart.
- The checker required a transfer to fail within 10 s of an offline leave. That would be a wrong answer if the transfer
  completes before the leave is committed, so the 10 s now start when the instance receives the session's end.
- Duplicates of old replies counted as a request loop.
- The checker required an ended instance to show the other user's later choices, and video to flow after a resume that
  had returned a storage error and was lost in a restart.
- The SDK began to discard queued frames of an older epoch, and the simulated driver did not: 1 seed in 400 failed.

## A clock that stops

If the expert's clock stops for 800 ms while 800 ms of queue builds towards it, every timestamp is the same as with a
queue in the other direction, where frames are fresh. Fixes 7, 8 and 12 inferred the stop from timestamps, and so could
not be complete.

| Option | Result |
|---|---|
| Count all excess round trip against the frames | Rejected: a queue on the return path alone would stall a fresh picture |
| Limit the baseline's rise to 1 ms/s | Rejected: after a 500 ms sleep on a satellite link, frames would be stale for minutes |
| Read `CLOCK_BOOTTIME` every time | Rejected: a system call for each packet, and browsers have no such clock |
| Watch the wall clock's lead, which `time.Now` returns anyway | Chosen. After a change of 25 ms, Linux reads `CLOCK_BOOTTIME`; other hosts take a forward step as sleep |

The simulated sleep is the same fault as before, but peers now read the time through the real `clock.SleepCounter`. The
regression tests of fixes 7, 8 and 12 stop the wall clock too. No test suspends a real machine, and no seed steps a
peer's wall clock.

## Review of the allowances

| Allowance | Finding | Now |
|---|---|---|
| A transfer stays open until an offline leave is confirmed | Necessary, but unbounded | At most 30 s of connected time |
| Up to 600 ms of a queue that a route has always had is distance | Undecidable for a peer, but the freshness limit already absorbs the first 450 ms | Only the part above 400 ms, and at most 550 ms |
| A stopped clock is excused until the next probe | Avoidable for sleep | No seed has it; only the three scripts that stop all clocks |
| Replication: no disk is wiped while another node has never been ready | Necessary for progress: the third node cannot tell that from two wipes after commits that it missed. Without the rule, 1,780 more seeds passed | Kept, and stated in the guarantees. `TestTwoEmptyDisksOfThreeFormNoMajority` requires the refusal |

## Broken builds

The simulation rejects all 18 mutants of `internal/loadtest/mutation`: 13 within the first 10 seeds, and the last, a
lost update that counts as known, at seed 161.

## Runs

| Version | Seeds | Failures |
|---|---|---|
| Fixes 1 to 15 | 48,000 from 200,001 | 9: four of bug 16, two false alarms, and three of a first round trip measured behind a queue |
| With the first round trip corrected by earlier probes | 48,000 from 1 | Apart from the simulated decoder's, 4: two of bug 16, bug 17 and a false alarm |
| All 17 fixes and the narrower allowances | 25,000 from 200,001 | 1, the checker's: `INVALID` in reply to a replaced instance's retransmission does not prove that the request never applied |
| With that corrected (57b1d13) | 65,000 from 300,001 | 2: bugs 18 and 19 |
| All 19 fixes, before merging | 8,000 from 400,001 | 0 |
| All 19 fixes (bf456ca) | 132,000 from 500,001 | 4: two wrong health states and two timeouts of the checker |
| One offset range, with the stricter oracle (f419ba9) | 40,000 from 1,000,001 | 0 |
| With the last election and estimator fixes (d58f12e) | 80,000 from 1,100,001 | 0 |
| With overload shedding (e4289a3) | 110,000 from 1,200,001, 704 hours of virtual time | 0 |
| With several uplinks and the data plane in the engine (2bf3d5a) | 112,000 | 0 |
| 86a9c3f | 112,000 | 5 |
| 35a0023 | 96,000 | 0 |
| 1018c12 | 20,000 from 3,000,001 | 1: seed 3008763, the liveness failure below |

## The five failures at 86a9c3f

| Seed | Failure | Outcome |
|---|---|---|
| 1661328, 2032527 | Invariant 4. The camera hangs while the sender skips frames. The first copy that is sent has its own capture time, so a picture older than 1 s completes the attempt. The status stays `recovering` | Fixed in 1018c12: that copy has the time of its picture. Both timelines are equal up to that frame, and pass. Marking every copy as repeated was rejected, because a camera that duplicates pictures would lose its evidence whenever frames are skipped |
| 1227173, 2035925 | Liveness. The field peer is on GEO, and the expert's terrestrial uplink changes its address on paths that cannot gather again. Video continues over the expert's GEO uplink, `degraded` with `video_late`, and no step reopens the faster route | The model was wrong: every real transport gathers again, which `fast-uplink-new-address.yaml` shows on WebRTC (16 sessions, no stall, no admission). Such sessions no longer draw fixed candidates. Replacing paths on late video was rejected, because it would spend admissions behind every standing queue |
| 1144494 | Invariant 3. The expert adopts an epoch and is suspended for 1.7 s, both while a frame is inside its decoder. The checker sees a late decode under the old epoch | The checker was wrong: no program can prevent that, and the engine rejects the frame as evidence. Its allowance of 100 ms for that one frame now counts running time |

## Three failures in 100,000 seeds at a61fec7

| Seed | Failure | Outcome |
|---|---|---|
| 6074266 | Invariant 4. The field peer misses the expert's resume in an outage, learns the new epoch from a datagram, and completes the expert's attempt for a frozen picture on a heartbeat | Fixed: a field peer that expects no video leaves such an attempt to the expert |
| 6025272 | Liveness. The field peer is suspended for 33 s during its join, and its relay dies. The only round-trip sample is 33 s, so the first step would wait for minutes | Fixed: a round trip that no route has measured counts as at most 4 s. A probe in every signal was tried first, and changed nothing, because only a signal that names an open path is known to come from the current instance |
| 6003868 | Liveness. A second expert instance leaves before it has rejoined, while the first one, on the same disk, finalizes an empty file. The file is published, but the second reports `failed`, "either complete or absent" | See `transfer-confirmation.md` |

After those fixes, at c906cbc, seeds 8,000,000 to 8,099,999 violate no invariant, and three fail the liveness rules. `transfer-confirmation.md` has their fixes:

- 8084203 and 8090969 resemble 6003868: the session ends while one instance finalizes an empty file and a second one starts.
- In 8040185 the session ends while the receiver's disk fails, and a partial file remains after its restart.

## Four failures in 100,000 seeds at e8733bb

All four broke a liveness rule, and each had its own cause. With the fixes applied to that commit, all four seeds pass.

| Seed | Failure | Outcome |
|---|---|---|
| 9009080 | The expert's clock stops for 0.7 s inside a round trip of 1.2 s. The route keeps 0.5 s as its least round trip, so the true one looks like a queue, and speech looks late for good | Fixed: a report or check that spans a possible sleep is no round-trip sample. A virtual machine that stops all its clocks can still cause it |
| 9046502 | `audio_late` was true. A relayed session had lost its relay path with the backoff at 32 s, and spent the next creation on a direct path. It recovered 50 s after the fault, with 25 s of speech to play | Fixed: after a rejoin, the ladder repeats the kind of path that has worked |
| 9031982 | The only round-trip sample of a failed route is 6.5 s, from a queue. The wait's deadline is then 28 s. But each new wait took 7.8 s to adopt, in which the engine did not call the ladder, so its timer restarted every 30 s | Fixed: the ladder runs during an adoption, and any round trip counts as at most 4 s |
| 9017969 | The sender reports an unconfirmed failure, restarts, and stops again before the receiver confirms the file | The rule was wrong: a sender learns of a correction only if it connects again. The earlier instance's report now counts if the newest one stopped without that version of the record |

A script with the fault of 9031982 had 28 variants: queues of 1 to 12 s, with and without video and a direct route. Six did not converge in 90 s. Running the
ladder during an adoption left two, and the limit of 4 s then none; the slowest took 66 s. The limit alone took up to 84 s.

The next 70,000 seeds, from 10,000,001 and 10,100,001, found one more fault. In seed 10134155 at 0618e89 an unmute reaches the registry but not the disk. The next instance starts muted, learns
of the unmute, and sends a packet that was captured just before. Only a user's action had recorded the end of a mute. Now every change of the choices does.

## The four failures at bf456ca

| Seed | Failure | Fix |
|---|---|---|
| 517989, 600555 | A queue of 1.49 s, or of 1.02 s in each direction, starts within 70 ms of the paths' connection, and the peers are healthy for up to 7.8 s | One range of the clock offset for all paths, which replaces fixes 9, 10, 12, 18 and 19 (`health-signals.md`). Later changes renumber the seeds, so `TestQueueDuringFirstProbesIsNotHealthy` draws this fault alone |
| 512113, 608859 | The linearizability search exceeds its 30 s | Both saved histories now take under 1 ms (`history-checker.md`) |
