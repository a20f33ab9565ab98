# Flaky tests

## Problem

The acceptance tests, the mutation tests and `demo` judge real processes in real time. A failure can therefore mean a
bug or a starved machine, and a retry would hide the first kind. To find the failures, the suites ran repeatedly on 32
cores at a load average of 100 to 240, and once on 2 of those cores. Each failure was read from its timeline.

## Causes

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| The sender showed `recovering` 2.003 s into a file stall | 2 of about 26 | The last acknowledgement is held for up to 160 ms, and the 1.8 s timeout started when it arrived | Subtract the hold time, which the acknowledgement already carried. A shorter timeout would cost needless attempts on satellite links |
| Relay fallback after one lost keyframe request | 3 of 144 | The request was a full-size probe. The next pair of probes arrived on the spare path first, which made the count 2 to 0 | Require 3 to 0. An MTU black hole is detected one probe interval, 0.3 s, later |
| Relay fallback while fresh frames arrived | 2 in 9 suites | The pause for evidence to become sustained applied only after the peer's own stall | Apply it after a join, and always at the field peer |
| A loopback call started on a relay | 10 of 75 | Without video, a join completed on whichever path answered a heartbeat first | Only the sending path counts. A first guess, that the ladder chose the relay after its handshake, changed nothing (12 of 100) and was reverted |
| The mutant that decodes old epochs survived | 4 of 5 | The client had gained a second epoch check | The mutant removes both; caught in 5 of 5 |
| The unmodified build's load test was invalid | 2 of 6 | Starvation: a p99 lag of 50 and 59 ms | The limit stays. All mutants are now built before any runs |

The first guess for all of these was starvation. It was right only for the last.

The race detector reported no race. Under it, six acceptance tests failed at a p99 shaper lag of 80 to 385 ms with 12
tests in parallel; all passed later with `-parallel 8`.

## Ports

A CI run failed with `address already in use` when a relay restarted on its ephemeral port. The test had probed the port
and then bound it, and any socket of any process could take it in between. A related risk had not failed yet: the client
of a stopped server keeps dialing, and another test may get that port.

| Option | Result |
|---|---|
| Retry the bind | The other socket may stay open for the rest of its test |
| A random address in 127.0.0.0/8 for each test | macOS has only 127.0.0.1, and a wildcard socket still takes the port |
| Ports below the ephemeral range, each locked by a listener on its neighbour (chosen) | Local clusters already did this. The kernel releases the lock of a killed process |

A restart still retries its bind, because a child that another test has forked holds every socket until it executes.

## Second search

The real-time packages ran about 850 times, half of them under the race detector, at idle priority and a load average
of 40 to 260. To see thin margins without a failure, a temporary patch logged each wait that used over 40% of its limit.

| Failure or margin | Rate | Cause | Fix |
|---|---|---|---|
| The sender showed a file stall after 1.88-1.94 s, limit 2 s | Typical | The rewritten data plane had lost the subtraction of the hold time, above | Restored, with a unit test: 1.84 s |
| Media returned to a once lossy Wi-Fi after 25-28 s, limit 30 s | Every run | An idle route's loss ratio halved with each probe, which came every 10 s | The route is probed faster: under 12 s in 3 of 3 |
| `low_bandwidth` instead of `video_late` after the round trip rose to 4 s | 1 of 6, later 7 of 8 | The rise lowers the rate estimate, whose reason came first and has no frame age | A late picture comes first: 0 of 30 |
| coturn's client lost 1 of 10 messages over TLS | 1 of about 12 | It takes one TLS read for one message, and a delayed relay writes two frames in one record | Ten clients with one message each |
| The allocations of 34 calls never numbered 34 | 1 of 6 | Each grant had one relay path. Probably a path that connected slowly kept a fallback allocation | The last paths cannot open fallbacks; the count stays exact |
| `receive` exited 1 after a changed file had been replaced | 1 of 6 | The old transfer failed before `send` could cancel it | The new offer names the transfer that it replaces |
| `send` of 2 GiB peaked at 99-108 MB, limit 100 | 3 of 4 | While the CPU limits the rate, the 12 MiB send buffer also waits as packets for the socket, and the collector doubles both | `send` and `receive` collect at 40% growth: 82-87 MB, and no slower. Releasing each packet as soon as it is sent changed nothing (108 MB) |

All other failures were acceptance tests in runs with a p99 shaper lag of 55 ms to 4 s; the hypervisor took up to 38% of
the CPU time. Repeating or skipping a starved test was rejected, because a busy loop in the product starves it too.
Instead CI avoids saturation: the simulation runs alone, 8 browser tests run at once instead of up to 32, and the test
with 34 calls runs before the parallel ones.

## Demo

`demo` exited 3 whenever the p99 lag exceeded 50 ms, although every check still held at 260 ms. CPU time of a 55 s run,
the three variants side by side on a busy machine:

| Variant | CPU time | p99 lag |
|---|---|---|
| Two workers | 40.6 s | 158 ms |
| One worker (chosen) | 37.5 s | 188 ms |
| One worker, and one thread per node | 34.6 s | 263 ms |

The demo needs 0.7 of a core, more than half of it for the five signaling nodes, and the lag came from other programs.
So the workload stays, and the verdict changed: lag invalidates a measurement, but not a check that held. `demo` now
exits 3 only if a check failed during an overload. `loadtest` keeps the strict rule.

A second model reviewed this change, because the release tests rely on the exit code. The rule is sound: lag turns no
failed check into exit 0. But the checks were too weak, with or without lag. A build in which no transfer ever completes
passed, and so did one in which one session never rejoins, because health was judged at p10. The scenario now requires
every first file to complete and every session to be healthy again; `TestCheckerCatchesMutationsInDemo` keeps both mutants.

## Firefox's decoder without CPU

"vp8 from chromium to firefox" failed in 9 of 12 runs when six browser tests shared nine cores, and in none of six runs of the suite on 32 cores. All 14
logged errors were the receiver's own backlog rule: a frame had waited in the decoder for over a second, so it skipped to a keyframe. That is the right
answer to a starved browser. The test forbade the message, because a decoder that hangs at a change of size would give the same one.

With three copies on five cores, 6 of 6 runs failed, for that message alone. In 9 of its 15 occurrences the decoder had produced a picture within 0.3 s. In the other six it had been silent for 1.1 to 1.5 s;
in at least four of those the worker had submitted nothing for as long. So no limit in real time separates a hang from starvation. The skip now has a message of its own, which the calls' tests allow,
while they still forbid a decoder's error. `decoder.test.ts` finds a hang instead: it submits each frame only after the previous picture, across the same kinds of change.
It would miss a hang that needs several frames in the decoder.

## Chromium's echo without CPU

`TestChromiumReceivesItsEchoBeforeAndAfterAnICERestart` failed in 2 of 50 runs on saturated cores. It had two causes.

Counters in a failing run showed
that Go had echoed 4 of the 5 datagrams that the page had sent in 12 s, from a timer of 10 ms. The page turned every echo and the original into strings to compare them, and the lanes' echoes
starved its timers. It now compares the bytes natively. With four copies on one core, 9 of 16 runs failed before that, and 3 of 16 after.

With a core for each copy, 5 of 105 runs still failed, because Chromium kept its old socket. Its statistics showed the new pairs writable, and the browser as the controlled agent.
Go nominates a pair only once it has the new password, which this test withholds, so Chromium rightly stayed on the nominated pair while that worked. The test now drops the packets of
the old sockets, as the fault behind a real restart does, and requires a socket that is none of them. Chromium takes 5 to 8 s to give them up, so that wait has 8 s more. The page's other
limits stay at 10 s, and the outer one, which includes Chromium's start and hid the page's message, is a minute instead of 20 s.

## Three browser tests of files on starved cores

| Test | Cause | Change |
|---|---|---|
| "a file survives a reload of the sender and a second tab at the receiver", 1 failure in 18 | The second tab took 8 to 13 s to load, and the first finished the file meanwhile, so it was never `active` there | Until the takeover, the link carries only 40% of the rest |
| Any download soon after a page opens, 1 in 13 | A stored file's row is replaced when its session reports the file. The key press then reached the page's body | `clickButton` repeats a press that produced no click |
| "300 photos", 43 s of a 60 s wait | No stall: files completed in every 2 s, at 2 to 10 a second. Each takes about ten syncs, and the forced collections took 27 s of 70 in the storage worker | The wait fails after 30 s without a completion, which is how the hang showed. It no longer bounds the total |

## A standby before the drain

`TestDrainMovesSessionsWithoutStall` once counted five admissions for six calls under the race detector. Its timeline showed the cause: a call asks for a standby
2.4 s after it becomes healthy, and one got it on the restarted relay 0.2 s before the drain began. The test now counts the six admissions from before
that restart. Its bound on their rate still starts with the drain.

## A mutant that needed a race

The mutant "an attempt begins without comparing epochs" survived in 2 of 13 runs. The checker can catch it only if a stale request reaches the registry, and the
scenario produced one only when a field peer asked just before it learned of the expert's attempt. Blocking both directions produced none. Two added sessions now have
a round trip of 4 s during their stall, so the requests always cross: both showed the violation in 20 of 20 runs, and the unmodified product passed 20 of 20.

The other mutants need no race. In nine or ten runs on four busy cores, each of those eleven had the same number of violations every time, from 1 to 83, and this one had 3 to 5.
The simulation caught its 18 mutants by seed 132 at the latest, of 5,000 that it may try.

## Firefox's full disk on one core

"firefox keeps its call and its transfers through a full disk and a reload" timed out twice while it shared four cores with another browser test and with compilers. Firefox's decoder was starved, the
call kept recovering, and the large file had saved 1.4 and 6.1 of 8 MB after 60 s. Beside only a light test, the whole test took 37 s. It is unchanged, and needs the cores that CI gives it.

## A host that steals half of the CPU time

Three runs of CI on the code with tickets, thumbnails and group calls met 20-70% stolen time, and pauses of up to 2 s. None finished. Two failures were real and are fixed: the
[crowded law at a round trip of 4 s](crowded-sites.md#a-round-trip-of-seconds), and an expected failure that had begun to pass. The others need a quiet machine:

| Test | What is known |
|---|---|
| `TestOldEpochChangesNothing` | Failed at a lag of only 0.14-0.27 s, and passed in other runs. Once the ladder took a path restart without a wait. A link that looked fading to both peers did that on virtual time too, and [is fixed](fading-links.md#the-wait) |
| `TestBlockedUDPFromStart/webrtc` | Two gaps of 1.4 s at a lag of 0.1 and 0.4 s; it also passed. Not traced |
| `TestMediaAndSignalingFailOverAndReturn` | [Fixed](crowded-sites.md#a-file-beside-a-lossy-uplink): a file of 200 kB took over 15 s after the failover in five runs of six, and its case `lossy` also failed on a nearly idle machine. The Wi-Fi with 40% loss was estimated at 70 kbit/s, and the modem at 3.6 Mbit/s. |
| `TestAllocationsReturnToZero` | Passed once and failed three times. Each pause adds fallbacks over TCP, which stay for 30 s |
| `TestUpgradeFromThirdReleaseStallsNoCall` | Two stalls of about 1 s, each near a relay's exit. One run |
| `choices.test.ts`, a killed browser on a full disk | Both browsers found the origin `user` once; Chromium then passed. It is unknown whether the disk had accepted the mute |
| `thumbnail.test.ts`, Chromium to Firefox | Failed twice under load, and passed three times without |
| `recording.test.ts`, `sound.test.ts`, `hidden-tab.test.ts` and the differential tests | Five cases, mostly in Firefox, failed under load and have no pass yet |
| Other acceptance, site, release and browser tests | Stalls or timeouts. The acceptance and site tests among them passed in a repeat with less load; the others were not repeated |

All of those passed in two later full runs, except the three of the acceptance tests [under the race detector](ci-queue.md#a-shared-host) in the first. The skipped wait and the slow file were faults of the product, and are fixed.

A test of hung cameras failed once with libvpx at `-cpu-used 8`, which adapts the encoder's speed to the elapsed time. `-8` fixes that speed.

## A recording's sound seemed to lead its picture

`recording.test.ts` failed in Chromium in 6 of 10 runs with three or four at once on three or four cores: the sound led by 1.05 to 1.75 s. A starved audio clock loses time, and
the MP4 file had that right: both streams ended within 0.06 s, with gaps of up to 0.24 s between audio packets. The test placed pictures by their timestamps, but concatenated the samples.
It now decodes both by their timestamps, with unchanged limits, and passed 8 of 8 with four at once on three cores, with offsets of at most 0.35 s. A player that ignores the gaps would drift in the same way.

The Firefox case failed in 1 of 6 such runs for another cause, which remains: the call's picture really was late for several seconds, so the recording rightly marked it.

## A newcomer's chat without names

"three people share a call" failed once in CI, and in 4 of 40 repetitions: the third person had both messages, but no senders. Each leg delivers a roster and then the chat so far, and the device dropped the roster of a leg that was not current, but not its
messages. The first guess was a standby that connects before the primary leg. Three virtual-time tests of that passed without any fix, because the device follows the standby at its first heartbeat. It is the other way round: the device has just switched, and the primary leg then finishes first.
With 20% loss at the newcomer, one seed of 40 shows it. The first roster of any leg now counts.

Sixteen further repetitions never became healthy, all in the five minutes in which the hypervisor took over half of the time from eight copies at once. Their cameras stalled.

The test of operations failed once in 20 runs, beside a compiler on its cores. It had counted a late picture as frozen, which a freeze record rightly does not.

## 2 GiB, again

`TestCommandsSurviveCrashesAt2GiB` failed once in CI after 37 s, about the length of a whole run. Its assertion was not in the part of the log that was kept, and eleven runs on
contended cores did not fail, so the cause is inferred. Of the checks at the test's end, only memory has a thin margin: `send` peaked at up to 90.5 MB of 100. 42.5 MB of that is the
mapped executable, which has grown with the S3 client. The live heap was up to 26 MB, and a collection that is short of CPU overshoots its goal. `send` now sets a soft memory limit,
and peaked at 80 to 84 MB in six runs under the same contention, against 83 to 90.5 MB without. The test is unchanged.

## The first writers of a new S3 server

`TestStoreOnS3` failed once: two of eight concurrent instances got HTTP 500 for their fence. The first guess was SeaweedFS's lock on the key. But the subtests run in random order, and this one had run first; alone, it failed
in 24 of 28 runs. The server's log, which a failed test now prints, showed the cause: its first concurrent writes wait for a volume, and fail when the gateway closes their shared connection. S3 asks clients to repeat a request after a 500,
and the library does so only if it can rewind the body. An object of one part, such as a fence, now has such a body: 24 of 24 runs pass, and the test is unchanged.

## A freeze shorter than its outage

`inspection.test.ts` failed in 3 of 4 runs on cores of its own. It required the record of an outage of 8 s to last 8 s, and got 7,927, 7,980 and 7,994 ms. The screen agreed with each record within 15 ms. Pictures in flight still appear after the link
has failed, and the first picture now follows its return about as quickly, so the freeze has the outage's length give or take a frame. The outage was never a lower bound; slower recovery had hidden that. This test now subtracts
0.5 s for pictures in flight. The comparison of records with the screen is unchanged. `operations.test.ts` keeps its bound; see [the review](changed-tests.md#the-shortest-freeze).

## A search among the new tests

A model read the new acceptance, deployment and site tests, except the Java one and the benchmarks, and repeated tests on three cores. It found no race, and changed no test.

| Tests | Passed runs of each |
|---|---|
| 30 packages, whole, for 10 to 100 s each; nine also under the race detector | Up to 300. The slow ones, such as `call`, `assembly`, `admin`, `client` and `leader`, began only 1 to 4 |
| Five of the RTSP camera, on saturated cores | 146 to 150 |
| Ten of tenants, calls and the API, under the race detector | 36 |
| Eight of relay tickets, sweeps and successors | 30 |
| Eight acceptance tests of recording, stored files, usage, the background, the farewell and the switch to an SFU | 30 to 32 |
| 13 acceptance tests of groups, tickets, restores, relay shutdown, thumbnails and failing stores | 13 or more |
| Five site tests of VPNs, the modem, relay names and authorities | 12 |
| Three deployment tests of groups, tickets and forced starts | 10 or more |

Two runs failed. `TestParticipantsJoinAndLeaveAGroupCallWithoutDisturbingTheOthers` rightly saw a stall when the shapers lagged by up to 4 s; a sample in those minutes showed 65% stolen time.
`TestRestoreKeepsStateAndReusesNoEpoch` exceeded the dial timeout of 4 s on loopback at niceness 19 on saturated cores. Starvation is the inferred cause: it passed 8 of 8 at normal priority.

Thirty runs miss a failure rate of 2% more often than not, so this excludes only frequent failures. No acceptance test was repeated under the race detector.

## The recording's browser tests on starved cores

| Test | Runs at once on three cores | Result |
|---|---|---|
| `recording.test.ts` in Firefox | 1 and 3, beside three busy processes | 4 of 4 passed |
| | 6 | 7 of 12. Each failure was "the live picture is marked", in a call whose log has late or stalled video or a stalled decoder throughout |
| `call-recording.test.ts`, the colleague's download | 1 and 3, beside three busy processes | 4 of 4 |
| | 6 | 7 of 18, and 0 of 6 without the recording encoder's queue. The logs that were read show a stalled camera and decoder until a wait timed out. Runs that did not start together passed |
| Its cellular case | Up to 6 | 36 of 36 |

No wrong result of the product was found: with half a core for two browsers and a cluster, the status and the mark were true. Whether the second encoder is what tips such a call over was not measured. Neither test was changed.
