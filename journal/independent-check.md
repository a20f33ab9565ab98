# Independent check

A model that wrote none of the system checked it against the requirements and the manual. The machine was shared and busy.

## Method

**Faults.** A separate harness, which shares no code with `internal/loadtest/check`, ran 5 production signaling nodes
and 2 relays with TLS in a network namespace, at 2 admissions/s with a queue of 3. Each peer of 14 WebRTC sessions was a
process on the `client` package that recorded its calls, events, frames and signaling messages. The API of every node
was read throughout. Nodes: two killed, two or three paused, two disks wiped, one disk of a bare majority rolled back,
all killed (also with a wiped disk), a relay killed or paused. Peers: killed, suspended, duplicated, restarted all at
once, cut off, and cancelling 1 ms to 3 s into a transfer. `SIGKILL` keeps the page cache, so this does not test fsync.

**Scenarios.** About 150 groups of sessions, written from the scenario format alone, ran through `galewright loadtest`:
extreme links, frame rates, peer, route and node events, and random mixes. Three of the files also ran on WebRTC.

## Promises

The counts are from a run before the fixes below, in which one suspended peer process vanished, probably by a signal from
the launching shell. A second run, after the fixes and detached from the shell, passed all 36 rules.

| Promise | Evidence | Verdict |
|---|---|---|
| A saved chunk survives; nothing is saved without a majority | Every later read held each reported save; saved chunks were compared on disk | Holds |
| A transfer ends identical or explicitly | 418 transfers: 251 completed with the right SHA-256, 167 cancelled, no partial file left | Holds |
| One attempt, outcome and side effect; old epochs are rejected | 274 attempts, equal at all peers and nodes | Holds |
| Recovered only on fresh evidence; not healthy after 2 s, degraded after 15 s | No violation in the harness, but findings 1 and 2 | Holds, except on a path that opens inside a full queue |
| A rejoin is never dropped | 267 first answers: 142 queued, 105 refused with a retry-after; at most 20 grants in 10 s | Holds |
| Recovery never overrides a choice | Pause and mute across restarts; 56 of 223 cancellations lost, none committed before verification | Holds |
| The server's `healthy` is a lease; a replaced instance stops; webhooks arrive at least once | A fifth of the webhook requests were refused | Holds |
| No refresh is needed | All sessions ended healthy, but findings 2 and 3 | Holds, except as listed under "Not fixed" |

Token rotation, membership changes, deployment files and the browser were not checked.

## Findings that are fixed

1. **Healthy with stale frames for 1.3 s.** A path's first round-trip sample queued behind its own keyframe, and raised
   the delay baseline. Earlier one-way samples now bound it.
2. **Congestion collapse on a connected link**, which also caused violations of invariant 4. Repeated keyframes, repeated
   retransmissions and minimal video together exceeded the link, and frames were skipped only for delay, never for loss.
3. **WebRTC never joined behind a silent MTU of 1,280 bytes.** Each signaling socket was replaced before TCP shrank its
   segments. With `TCP_MAXSEG`, the join takes 1.4 s in the link model.
4. **One frame a second** aborted the load test.
5. **A false violation of invariant 5** while a second expert instance started and the first still decoded. The checker
   now counts those frames for the field peer. The second check reviewed this change.

| Mean excess freeze, one run each | Before | Fewer repeats; skip above 15% loss | Also budget for repair (chosen) | Also start no faster than the old route |
|---|---|---|---|---|
| 12 sessions on 1.54 x their minimum, new address | never ends | 7.9 s | 5.9 s | 13.1 s |
| 12 sessions on 1.6 x, queue of 50 KB, outage | never ends | never ends | 1.1 s | 1.3 s |
| 12 sessions on 2 x, new address | never ends | 3.2 s | 2.5 s | 1.7 s |
| One session, queue of 3 KB | 24 s | 11 s | 9 s | 16 s |

The cost is bitrate on very lossy links: 410 instead of 478 kbit/s at 10% loss in runs of 8. The first version raised the
p99 of a satellite-heavy flap from 0.9 to 2.5 s in three seeds: one report counted the outage's whole gap as heavy loss.
With a report's weight capped it is 0.94 s, against 0.97 s without the change, in one pair of runs whose generator lag
(55 and 81 ms) makes them formally invalid. A later valid run gave 0.84 s, against 0.89 s for that seed before.

## Not fixed

- A path that opens inside a full queue can accept frames up to 1.55 s old. Above 1.55 s of round trip, video plays but
  stays `degraded`. Peers cannot tell the two cases apart.
- Below an MTU of 1,200 bytes there is no video, and a second interface with a larger MTU is not tried.
- Without signaling, an outage of over 15 s expires every path until signaling returns.
- Keyframes that take over a second on the link still recover slowly. `shallow_site` of `narrow-links.yaml` missed its goal.
- `admission_requests` counts requests written to a socket, an upper bound of those that reach a node.

## Changes to tests that had failed

| Change | Verdict |
|---|---|
| 100 ms for a frame of an old epoch | Too wide. Now only the one frame inside the decoder gets it |
| ebdada3: a new instance is unbound until its first update | It also excused sending during a pause. Restored |
| b320d48: a request cannot apply after its instance's replacement | Stricter than before |
| 5d682fe: a transfer stays open until a leave is confirmed | Right: the registry orders the two |
| 8f7f61f: a later device's cleanup is ignored | Right, and only in the simulation |
| `ResumesAfterBlackout` | The same assertions |
| `RepairsVideoOnLossyLink` | It retried until 100 frames passed. Now each keyframe request needs a measured suspension |
| Crash order in the 2 GiB test | Both crashes and both exact bounds remain. The harness covers other orders |
| 1cba738: an ended instance learns no choices; an unstored resume may be lost | Right: sends stay checked, and a later stored resume binds again |

## Second check, at bf456ca

Another model that wrote none of the system repeated both parts. **Verdict: one violation.** The fault harness passed all
36 rules, with 422 transfers. Of 16 scenario runs, 15 passed.

**Invariant 4, not fixed.** Twelve sessions shared an uplink of 1.54 x their minimum, with a standing queue of 0.5 s. One
wait attempt recovered when four frames decoded together, 1,440, 1,174, 1,108 and 1,041 ms old, against a limit of
1,040 ms. The next fresh frame came 0.8 s later. The history does not say which frame the peer accepted. The path had
opened without a queue, so the known limit does not explain it. Two more runs of that file passed.

**Invariant 3 under the `rejoin` policy: a product bug, fixed.** A peer sent one rejoin on a stalled socket and again on
its replacement. The leader refused it because the session had healed. That happened without an attempt, so the
registry's precondition still held, and 2 to 4 s later the delayed copy rejoined a healthy session. Letting the checker
accept an effect after a final reply would have hidden this. The leader now remembers the refused ID, in memory only.
Three regional flaps of 160 sessions had 7 violations before the change and none after.

**A false violation of invariant 2, fixed.** The load generator dropped the client's reports of an uncommitted offer, so
a file sent during an outage of over 10 s seemed to disappear: 3 of 3 sessions before, none after. The check is unchanged.

**The `rejoin` policy joins slowly on the cellular traces; the model is right.** The guess was that it restarts its first
join. But with 40 admissions/s all 400 sessions join within 25 s, and their stalls then use 8 to 23 admissions/s. With
the scenario's 4/s, recoveries leave joins only their reserved tenth: 189 had joined after 170 s.

| Reviewed change | Verdict |
|---|---|
| 3b9819c: an older expert instance's frames are evidence | Right: they must be fresh, and restart only the field peer's deadlines |
| 1cba738, e18b87a: ended instances and unconfirmed leaves | Right |
| 5b682c7: a replaced instance's `INVALID` request may have applied | Wider than needed: it also covers refusals long before the replacement |
| e61e43d: serializer, socket backoff, deadline across leaders | No bug found by reading. While video flows, a dead socket is replaced 2 to 16 s later |

## Final check, at e4289a3

Another model that wrote none of the system ran both parts at ca8620f and again, with a new fault seed, at e4289a3. It
added a client that writes WebSocket frames itself, against production nodes with TLS. The judge rejects a record with
removed frames, altered digests or lost saves. **Verdict: no lost data, and no violation outside the documented limits.**

| Check at e4289a3 | Result |
|---|---|
| Fault harness; the 16 scenario runs | All 36 rules hold, with 388 transfers and 284 attempts; all 16 pass |
| 20 socket cases: fragments, one byte per segment, sizes from 128 KiB to a declared 2^63, half-closes, resets, silence, a peer that does not read | Each is served or closed as documented. No descriptor leaks, and another session's slowest commit took 93 ms |
| Resumes on a full node after another node's crash | The reserve, the eviction and the retry-after match the protocol page |
| A copy of a healed request, after killing each node and then all | Always `STALE`. A later request and a new instance still apply |
| 100 sessions save while nodes are paused for 150 to 1,000 ms or killed | All 60,004 confirmed saves are stored. No election up to 300 ms. Slowest save, batching included: 174 ms with one node killed, 420 ms with one paused (464 ms at ca8620f) |
| Shedding, caused by pausing two of three nodes repeatedly | A new session is refused and not created. Resumes and rejoins work, an SDK transfer completes on its first socket, and shedding ends after 15 s. One slow node causes none |
| Disks and peer stores of a killed e091224 | 200 records with 133,742 saves are equal. A partial file completes from its saved chunks; an offline offer, pause and mute hold |
| Nine scenario files on frame freshness, with a new seed | Eight pass. The ninth has 5 violations of invariants 4 and 5, in one session inside a standing queue with a clock 190 ms off. An earlier run had 10, one of them under 1.2 s of jitter in both directions. Both cases fit the documented limit on steady queues |

Not checked: fsync, partitions between running nodes, membership changes, the browser, and sockets outside Linux.

### Findings

1. **An update above 1 MiB was cut off by the next message; fixed in 9d365d5.** The socket loops counted the message being
   written as backlog. A hello with a request never received its 6,000 transfers, although it did at e091224.
2. **A rolling upgrade from e091224 can lower an epoch; not fixed.** An old leader granted epoch 2 to the copy of a healed
   request, which new replicas rejected, so the epoch was 1 after the upgrade. Neither build is a release.
   `FormatVersion` now says when it must rise. Stopping all nodes for this upgrade is safe.
3. **A join refused by a full node showed `JOINING`** instead of the promised `ADMISSION_QUEUED`; fixed in 56985aa.
4. **A restart is slow in a session with thousands of transfers; not fixed.** The client replaces its socket until the
   first update arrives whole. With 4,000 names of 200 bytes at 2 Mbit/s, that took 25 s (29 s at e091224). By the code,
   it never ends if the update needs more than about 18 s.

One rule of the new harness was wrong: it counted mesh connections, which open lazily, as leaked descriptors. It now
counts those of the client port.

### Tests that became less strict since e091224

| Change | Verdict |
|---|---|
| 53599be: a write gap ends at any proposer's commit | Accepted: the promise is that writes resume. By the old measure, the worst of 100 seeds is 413 ms instead of 372 ms, which fails the limit of 400 ms |
| f419ba9: a long route must be fresh with a clock error of 250 ms, not 300 ms | Accepted: the documented cost of detecting a queue despite 150 ms of error. It errs toward `degraded` |
| A round trip of 1.2 s must last before it counts as distance, and 200 ms of it count as a report's delay | Accepted: both make `healthy` harder to reach |
| The leader's fixture disables the limit on Raft rounds | Accepted: batches have their own tests, and the saves above ran with the limit |

## Check of the route redesign, at b47e590

Another model that wrote none of the system made a new recorder and checker, with 38 rules. Nodes ran the production
commands with TLS, each node and Go peer in its own network namespace. Only addresses, data directories, a webhook URL
and the relays' trusted network were set. Go peers used the `client` package on uplinks of 6 Mbit/s without added delay,
and sent synthetic video, audio, messages and files throughout. One run takes 7 minutes on 8 cores.

| Plan | Faults |
|---|---|
| Nodes: 5 signaling, 3 relays, 8 calls, `send` and `receive` | Kills and pauses; minority, ring and one-way partitions; a node cut from the relays; two wiped disks; an old disk in a bare majority; everything killed; 75 s of random overlapping faults |
| Peers: 9 calls | Slow, late, repeated and absent pictures; blocked decoder and callbacks; pauses; second instances; flaps; loss; no UDP; offline leave; 40 s of random faults |
| Members | All five nodes replaced in turn, with a dead node or a broken link |
| Restore | Three of five disks lost; backup and restore, with running and stopped peers |
| fsync order | `strace` delays each sync by up to 120 ms, so that an early acknowledgement arrives before it |
| Browsers: Chromium to Chromium and to Firefox, behind NATs, 3 shards | Blackout with chat, reloads, offline choices, new address, node kill, no UDP; each during a transfer |
| `galewright check` | `combined-faults.yaml` and `admission-overload.yaml`, with new seeds, on the load test's own cluster |

**Verdict: no lost data. Two violations were found and are fixed; one wrong report after a restore remains.**

| Last run | Checked | Violations |
|---|---|---|
| Transfers; saved chunks compared on disk; saves compared with later reads | 1,290; 15,511; 207,091 | 0, apart from finding 3 |
| Attempts; stalls; seconds shown healthy | 332; 125; 6,430 | 0 |
| Reliable messages; user choices; recoveries of a session | 45,705; 543; 286 | 0 |
| Syncs of chunks; Raft entries; peer state; renames | 239; 150; 64; 260 | 0 |
| Browsers: stalls; recoveries; downloads | 10; 14; 12 | 0 |

After the last fresh picture, `healthy` lasted at most 1.0 s at an expert and 1.94 s at a field peer.

### Findings

1. **Delta frames without their keyframe; fixed in ccaf196.** Video overtook the intent that resumed it. The expert
   discarded the keyframe and decoded the frames behind it.
2. **A restore undid a user's choice; fixed in bda89d1.** A peer that was stopped during the restore took the registry's
   older intent, and a paused transfer completed. It now repeats its stored pauses, mute and cancellations. Repeating a
   lost resume was rejected, because it could undo a pause on another machine. The checking model wrote this fix.
3. **After a restore, a completed transfer can be reported again as failed; not fixed.** This happened to 13 transfers
   whose completion the backup lacked. Each file stayed with its receiver, identical. The manual now says so.
4. **A Firefox expert that was short of CPU fell 6.8 s behind** for about 35 s. It was not shown as healthy.

### The check can fail

A build without three syncs and with longer health timeouts violated all four fsync rules and four health rules. Eight
edits to a record violated all nine rules that they should.

The checker itself was corrected after it failed, in these cases:

| False violation | Correction |
|---|---|
| A rejoin without video recovered without a frame | Exempt once the field peer returns as `receive` |
| `connecting` for over 15 s while the other browser started | A call that never had a picture has no stall |
| A replaced instance's events were counted for its successor (two rules) | Events are attributed by instance |
| Pictures just before a reload were not recorded | The record outlasts the reload |
| Sound 2 s after a mute in a starved Firefox, probably buffered | The check waits for silence while the link is down |
| Finding 3, as a second outcome or as old progress without a partial file | Allowed only if the transfer ended before a restore |

Not checked: power loss, clock steps, long round trips on production nodes, rotation, and one client's effect on others.

## Repeated check, at 876bf64

Another model that wrote none of the system ran the same 38 rules once, unchanged, with new seeds.
**Verdict: 36 rules hold. Two have one violation each, both after the restore of a backup. No file or message was lost.**

| Rule | Checked | Violations |
|---|---|---|
| A transfer ends identical, or explicitly and with no file | 1,278 | 1 |
| Missing audio while unmuted is reported | 46 | 1 |
| Saved chunks compared on disk; saves compared with later reads | 16,921; 232,860 | 0 |
| Attempts; stalls; seconds shown healthy | 292; 109; 6,014 | 0 |
| Reliable messages; user choices; recoveries of a session | 44,447; 517; 286 | 0 |
| Syncs of chunks; Raft entries; peer state; renames | 84; 150; 45; 195 | 0 |
| Browsers: stalls; recoveries; file checks | 10; 14; 24 | 0 |

1. **A restore undid an unmute; not fixed.** An expert was muted in the backup, unmuted afterwards, and was stopped
   during the restore. It returned muted, and the field peer had no audio for the remaining 23 s. This is the cost of
   bda89d1, which repeats a lost pause, mute or cancellation, but not a lost resume or unmute.
2. **A transfer was reported failed although its file was published; not fixed.** All nodes were killed while an empty
   file was finalizing, and the restore ended its session. Both peers reported that the registry had not confirmed the
   outcome. The file's SHA-256 was right. This fits the manual's limit on restores, but not the rule's exemption.

### A reliable message that a test lost

`TestOldEpochChangesNothing` once delivered 1 of 2 messages. It replayed a closed path's datagrams on a new path with
their sequence numbers, which the paths' keys prevent outside the test. Six instrumented runs of the old test passed, but
showed real message packets discarded as duplicates, and one of them acknowledged. An experiment in virtual time:

| Replay of an old epoch's datagrams | Runs that lost a message |
|---|---|
| None; on the same path; on a new path under an unused route | 0 of 50 each |
| On a new path under the real route | 50 of 50 |
| The same, without heartbeats after the last old message | 0 of 50 |

The corrected test (26cd895) fails without the epoch fence of the engine, of the data plane or of heartbeats. The new
`TestReliableMessagesSurviveRandomFaults` lost no message in 500 seeds of loss, reordering, late duplicates, one-sided
epoch changes and closed routes. All 30 default seeds fail if a rejected packet or a closed route's packet is not resent.

### Browser tests that changed after they failed

These were reviewed by reading.

| Change | Verdict |
|---|---|
| The quota test evicts 3 MB instead of 1.5 MB | Accepted: it still needs the eviction, and compares both remaining files |
| The device test's field peer is always Chromium | Accepted: a unit test covers the prompt state. This test no longer covers devices in Firefox |
| The photo test uses the third camera; a transfer to an absent peer is `offered` | Right |
| A rejoin is read from attributes; awkward names are delivered | Stricter: the first join no longer matches, and five digests are compared |

## Check of restores, early hellos and tunnels, at 808f56f

Another model that wrote none of the system read the changes since 30ef961 to restores, signaling, batching, freeze
reports and clocks, and extended the recorder and checker to 41 rules. It had 5 shared cores.
**Verdict: 40 rules hold. One has two violations, after a crash followed by a restore. No file or message was lost.**

| Run | Commit, seed | Plans | Result |
|---|---|---|---|
| 1 | 4ca6bb8, 1337 | The earlier ones; `galewright check` ran out of time | The unchanged rule on registry reads fired 182 times; see the rule changes. Findings 3 and 5 |
| 2 | a26275c, 90210 | All, extended | One violation: finding 6. Its timeline led to finding 2 |
| 3 | 8fbd449, 777 | Restore and browsers | One violation: the first fix of finding 2 never reported `degraded` |
| 4 | 808f56f, 60624 | All, after the last fix | Two violations: finding 4 |

| Run 4 | Checked | Violations |
|---|---|---|
| A transfer ends identical, or explicitly and with no file | 1,613 | 2 |
| Saved chunks compared on disk; saves compared with later reads | 17,615; 252,413 | 0 |
| Attempts; stalls; seconds shown healthy; recorded freezes | 360; 144; 7,620; 53 | 0 |
| Reliable messages; user choices; recoveries of a session | 55,512; 632; 341 | 0 |
| Syncs of chunks; Raft entries; peer state; renames | 301; 150; 92; 405 | 0 |
| Browsers: stalls; recoveries; file checks | 13; 17; 30 | 0 |

After the last fresh picture, `healthy` lasted at most 1.07 s at an expert and 1.94 s at a field peer.

| Added promise | Fault or input |
|---|---|
| Batched offers and completions are durable | 7,560 idle sessions and 520 sockets a node, while nodes are paused and killed |
| A bad early hello closes only its socket | 11 valid, malformed and oversized upgrade requests and tunnel frames |
| A join outlasts a slow download of the engine | Delays of 35 and 52 s, once at 4ca6bb8: healthy within 2 s of the load |
| Tokens stay secret | A search of Go peers' and nodes' logs, events, API answers, webhooks and disks; a redirecting URL |
| A tunnel commits recoveries and saves | A browser without TCP goes through a blackout during a transfer |
| A freeze is recorded once | Experts that reach no node freeze, and then crash two or three times |
| A field peer without a downlink recovers | Only its direct downlink is cut, and then all of it |
| Stored node URLs are used | Peers restart with only a removed node configured |

Not checked: power loss, key rotation, and long round trips on production nodes. Wall-clock steps, and what a tunnel's
carrier can read, were only reviewed in the code.

### Findings

1. **A redirect leaked the token; fixed in a26275c.** Go's HTTP client copied the early hello's header to the target of a
   302, even from `wss://` to another host over `http://`.
2. **A frozen picture stayed `healthy` while a browser's engine worker did not run; fixed in 5aa1002 and 808f56f.** A
   starved Firefox showed it for 2.14 s, which the checker had excused as lag. Blocking the worker reproduced it for the
   whole block of 8 s. The browser plan now blocks it for 17 s.
3. **A restarted receiver reported no outcome for an offer that a restore had lost; fixed in 4b93250.** Run 1 had 6 cases.
4. **The same remains if the receiver crashes around a state write; not fixed.** Two receivers were killed 0 and 0.17 s
   after an offer that the restore then lost, and later reported only the session's end. One had published an identical
   file, the other none, and both senders reported `failed`. By the code, the offer was not yet stored, or the outcome
   was stored but not yet reported; the record does not say which. Nothing is partial, but a published file can lack its
   `completed`. A fix must store an offer before reporting it, and keep an outcome until it has been reported.
5. **A freeze was dated 1.38 s late** during a flap, which fits its report's time in transit. The manual now says so.
6. **A Firefox expert that was short of CPU did not become healthy within 60 s.** Its pictures were up to 9.6 s old, and it
   showed `degraded`. Four other plans shared its cores.
7. **By the code, a browser's first packet after an unmute could hold earlier sound.** The microphone is encoded
   while muted, and a packet lasts 20 or 60 ms. The engine now drops a packet whose capture began during the mute.

### Changes to the rules

| Change | Reason |
|---|---|
| Weaker: after lost commits, a receiver's `completed` needs no registry record, if the file is identical and no new save is claimed | The requirements ask for a majority for a saved chunk, and only identical bytes for a completion. Reporting `failed` would be the wrong answer |
| Weaker: audio does not violate a mute if its `SendAudio` call was still running when the unmute was called | One packet was stamped 0.2 s before an unmute. No audio or message call of that starved peer is recorded as returning until after the unmute call, so the two overlapped. Slow calls are now recorded |
| Weaker: during link faults, a freeze may be dated late if it keeps its length | Finding 5. The rule was new |
| Browsers run after the other plans, not beside them | Finding 6. This eases the workload after a failure, so run 4 does not cover starved browsers |
| Stricter: each peer keeps one outcome; a receiver that saw a transfer reports one, which is `completed` exactly if it has published; any `failed` of a published file says that it may be complete | The new promises. Findings 3 and 4 violate only this version |
| New: tokens, early hellos and freeze records | The table above |

### After the last fix

At c906cbc with seed 71933, 40 of 41 rules hold, and the one for malformed early hellos had no data. This took two runs.
In the first, a killed test peer left half a line in its record, which stopped the `nodes` plan and the judge. The script
then deleted the received files, so a later judgement of that run reported every transfer as unpublished. Its fsync, browser and
load-test rules hold. With a parser that skips such a fragment, the other four plans ran again with the same seed, and their 28 rules hold.
