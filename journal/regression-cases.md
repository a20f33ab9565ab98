# The testers' reproductions, run again

Independent model testers left scripts that reproduce 106 bugs of bfc521f with real processes. They are not part of the project; each bug has a test here instead.
Ten or so had stopped giving a verdict, so nobody knew whether those bugs were still fixed. All were run on a build after 978e3fca, two at a time on two cores.

**103 pass.** Of the other three, two fail as at cea17701, and are limits: the [repeated status event after a restore](bug-063-restore-history.md) and the [unconfirmed outcome](bug-u01-unconfirmed-outcome.md).

## One new failure

A case of [bug 8](bug-008-forced-start.md) cuts off two of five nodes for 3 s, writes, kills two others, and reconnects the first two. It failed in two of four runs, with answers of 503 for some shards.
The cut lasts as long as the delay of a [demotion](registry-healing.md), so some shards have four voters by then, and only two of them run. With the killed nodes started again, all 100 writes were there.
This is the documented cost of healing, and cea17701 did not have it.

| Option | Verdict |
|---|---|
| Demote later | Moves the boundary past this script, fixes nothing, and leaves shards exposed for longer in a blackout |
| Let the demoted node vote until a substitute is added | Any three of the five intersect any three of the four, so it looks safe. It needs quorums that the Raft library lacks, and a new proof. Not built |

## Scripts that needed a correction

| Bug | Why it gave no verdict | Correction | At bfc521f |
|---|---|---|---|
| 2 | It looked for a file in OPFS, and chunks are now in IndexedDB | Both directories are on the failing device, and a new browser reads the file from a copy of it | Fails: 91 of 92 chunks are wrong |
| 6 | The SDK leaves the disk's last blocks free | The script fills them | Not run |
| 7 | **Keep** appears only after **Mark as saved** | It presses both | The page lacks that button |
| 14, 15, 32, 64 | `examples/receiver` is deleted | cea17701's example, built against today's SDK | Unchanged script |
| 21 | **Cancel all** asks in a dialog of the page | It presses **Yes** | The page lacks that dialog |
| 37 | A loop of four pictures is a frozen camera | A loop of 64 | Fails: 13 pictures leak |
| 84 | The second disk was mounted outside the sender's namespace | It is mounted there too | Fails: held for 60 s |

On starved cores, the scripts of bugs 7 and 63 each once timed out before their check, while waiting for a healthy call. Neither did in the later runs.
