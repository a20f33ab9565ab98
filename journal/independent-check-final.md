# Independent check of group calls, tickets, stored files, recordings and tenants

A model tester who had written none of the code listed the promises, recorded what clients sent and got back under faults, and read the code for assumptions.
No run lost or corrupted a saved chunk or a completed file. The runs found two wrong answers, and reading found three more bugs.

## Method

The rig uses only the public Go client, the HTTP API and real `galewright` processes with TLS, in a private network namespace: six signaling nodes, three relays,
three SFUs, and SeaweedFS or a directory. Each device is a process behind a link of 4 Mbit/s with a round trip of up to 100 ms and up to 1% loss. A third of the technicians reach only relays.
Every frame, speech packet and message carries its sender and capture time, so the check finds them in the other devices' records and in the downloaded recordings.

| Phase | Faults |
|---|---|
| 21 s | All signaling nodes are killed. Then an SFU is killed or paused, two relays are killed, and some peers change address |
| 70 s | Nodes of every kind and the store are killed, paused or terminated, up to a majority. One node loses its disk, and one member is removed. Devices crash, lose their link, change address, mute, pause, cancel, join, leave and are removed; recordings start and stop |
| Up to 45 s | None. The files, catalogs, recordings and API records are then read |
| 13 s | All signaling nodes are paused and two relays killed, to test the tickets of the instances that the faults have left |

The exit code is 0 only if every check holds, has cases, and reports a violation that is planted in that run's record. It is 1 for a violation,
and 2 if the rig failed or files were still moving at the end. The earlier rig's code was always 1, because it counted true stalls of slow links as faults.

## Promises

| Area | Checked in each run |
|---|---|
| Saved chunks | Never lost; at a device, synced first and never written again |
| Transfers | Complete unless cancelled or removed; byte-identical; no partial file; the devices and the API agree |
| Attempts | Consecutive epochs, one outcome each, no frame of an older epoch |
| Status | A viewer is healthy only within 2 s of a fresh frame; degraded within 15 s; a sender is not healthy without a cause while no file moves for 15 s; all heal without a user |
| Choices | Nothing from a mute or a pause arrives or is recorded, also across a restart |
| Viewers | No older picture follows a newer one; nothing crosses calls; a removed participant decodes nothing after 2 s; messages arrive once, and between two peers in order and completely |
| Tickets, standby | Without any signaling node, the picture returns within 10 s of dead relays or new addresses, and within 5 s of a dead SFU |
| Stored files | In the catalog once, with a webhook, and at every other participant; a token opens only its call, and nothing after a removal |
| Recordings | Every second that the device buffered, except 2.5 s before its crash; nothing over 2 s outside a period; a true manifest; a connected participant is told |
| Tenants | A key reads nothing of another tenant that uses the same IDs |
| Cluster | A member's removal finishes, and no process crashes |

Not checked here: browsers, further tracks, photos and marks, admission overload and the budget, freeze records, usage, call limits, power losses, network partitions between nodes,
restores and upgrades. The frames are synthetic, and the check does not see whether an SFU receives a saved chunk twice.

## Runs

| Seed | Devices | Node faults | CPU of 4 cores | Result |
|---|---|---|---|---|
| 1 | 54 | 44 | 39% | Invalid: a wrong route of the rig cut the SFUs off the relays. It showed both wrong answers |
| 2 | 79 | 38 | 75% | 30 older pictures |
| 3 | 79 | 41 | 50% | Holds, after the fixes |
| 4, 5 | 79 | 35, 30 | 67%, 57% | Hold, now with recordings and tenants |
| 6 | 104 | 31 | 95% | Inconclusive: the files of 12 calls still moved after 45 s |
| 7 | 79 | 47 | 81% | Holds |
| 8 to 12 | 63 | 33 to 36 | 36% to 57% | Hold |
| 13, 14 | 63 | 38, 36 | 46%, 39% | Hold, after the last feature |
| 801, 802 | 63 | 37, 45 | 34%, 36% | Hold, with the prefetch, the redaction and the SFU's event loop |
| 811 | 27 | 45 | 30% of 2 cores | Holds, with devices of release 978e3fca and newer servers |

Seeds 5 and 12 used a directory. The check changed after three results. It read seed 6's moving files as violations, because it compared records from different instants.
It called seeds 7 and 8 inconclusive for files that had just finished. The check of the recording's indicator, added after seed 4, at first included devices that were offline; see below.

## Findings

| Found by | Assumption | Effect | Now |
|---|---|---|---|
| Runs | A viewer does not show a frame that is `Repeated`. The tests' viewer did not, and both SDKs did | The picture jumped back whenever the SFU restarted a viewer on an earlier keyframe | Such a frame is `Hidden` |
| Runs | A stalled upload gives the primary leg the reason `file_stalled`. An idle leg tolerates 14 s of silence, and then names another reason | A sender on a direct or standby leg stayed `healthy` for 74 s while no byte moved | `file_stalled` after 1.8 s of silence |
| Reading | A directory with `.staging` is the bucket | A node that started on an unmounted mount point made the host's running nodes acknowledge chunks there | A random marker identifies the directory |
| Reading | A call that the registry lacks is gone | A new cluster that awaited its restore for over 30 minutes could delete saved chunks | No sweep while a restore is possible |
| Reading | The recording's sequence only rises | After a restore that lost a stop, devices were recorded without their indicator | It counts from the restore's time |

Each has a deterministic test that fails without its fix. Of five earlier open items, four are fixed: a new directory bucket's parents are synced,
deleting all files includes withheld ones, a participant has a quota, and no token from before a restore opens files. An operator's end still fails the files that an offline
device has yet to offer. Keeping every leg open for its device would delay the end of each call with a closed tab by `session-idle-timeout`, so that is a known issue.

In seed 4, 10.7 s of speech that had waited behind an outage was recorded, although its device could not be told of the start. The recording's author
then excluded such speech, which the rig does not check. A technician who misses a start because of an outage buffers nothing, so that outage is `lost`.

## Assumptions that held

- **Membership.** The random tests changed one member at a time. Up to five additions and five removals at once, through different nodes and during a demotion, lost no commit in 200 seeds. That test is now in the suite.
- **The store's fence.** By reading, an SFU's rank precedes that of every later assignment, also across a restore, and a late fence, base record, publication or catalog entry changes nothing.
- **Tickets.** Reading found no way to use one across instances, or to keep a revoked path. A ticket that is issued while a relay drains lacks that relay for up to 10 minutes, which the renewal interval permits.

## After release 978e3fca

Another model tester read the prefetch, the redaction, the mixed speech, the shared rate plan, the SFU's event loop and reused buffers, the order of admissions and the overlapping confirmations of leadership.
That found one leak, [a pause that outlasts its SFU](recording-redaction.md#a-pause-that-outlasts-its-sfu). The runs would not have shown it: it needs an offline technician and over 15 s without a primary SFU.

- **Prefetch.** On virtual time, an expert keeps nothing and hears nothing of a file that is cancelled during their outage or fails its verification, or after either participant's removal.
- **Recordings of 978e3fca.** The 11 recordings that its assembly tests leave give the same intervals and video packets with today's assembly. In the other direction, one of 15 differs, in which an upload now replaces the live frames after a gap.
- **Only read:** the event loop, the rate plan, the admissions, the confirmations, and devices of cea17701.
