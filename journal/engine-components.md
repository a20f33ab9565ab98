# The engine as components

## Problem

`Engine` had 103 methods in 13 files over shared structs. Recovery was implicit in five fields, three rules chose
between paths, and no test called the engine's logic directly. Four reproduced faults came from that structure: an
unlimited rejoin loop, rejoins for a slow camera, a trusted grant version from the other peer, and `healthy` with no
video source.

## Structure

| Package | Hides | Replaces |
|---|---|---|
| `authority` | The grant in force, the newest grant, both generations | Fields that six files wrote |
| `recovery` | Five states and one transition function | `active`, `sustained`, `firstJoin`, `stall` |
| `paths` | Open paths, descriptions, the plan of paths, the backoff | Candidate verification and three backoffs |
| `video` | Camera, encoder and decoder faults | One struct for both roles |
| `control` | Heartbeat timing and the clock bound | A probe tracker for each path |
| `ladder` | Step deadlines only | Six `*Lead` constants: choosing a route is the data plane's job |

## Completing an attempt on a standby

The data plane uses a standby without an attempt, so a wait attempt's evidence can arrive on a path that is not in use.

| Option | Verdict |
|---|---|
| Escalate to a relay fallback, as before | A second epoch and round trip before `healthy`, also when only the first frame took the relay |
| Let the completion put the path in use | A wait would have a side effect, which invariant 3 forbids |
| Complete on any granted path, and promote the path that has carried the session for 3 s (chosen) | One rule serves fallback, return to the direct path and relay drain. A direct path that is repaired within 3 s costs no attempt beyond the wait |

## Rate of new paths

The design review showed that delaying only rejoins turns 144 rejoins into 311 relay fallbacks. The backoff therefore
counts grants with new paths, whoever asked and whether or not the paths worked. Three are free; then the delay doubles
from 1-2 s to 16-32 s. A unit test gives at most 8 in the first 30 s and about 150 an hour. A backoff that resets on
recovery was rejected, because a path that fails on its first frame can recover each time.

## A grant from the other peer

| Option | Verdict |
|---|---|
| Bound the version by a plausible distance | A version inside the bound still suppresses the registry |
| Sign grants | Needs a key for each peer and a signature for each change, to guard against a peer that can end the session anyway |
| Never compare its version (chosen) | A peer's copy counts only if it shows a later epoch or outcome. Any registry grant of equal progress replaces it |

## The first frame of a join

A relay path connects before the direct one, so the first evidence usually arrives through it. Completing at once would
make the relay active, and three seconds later cost a promotion in three quarters of all sessions. The completion waits
two round trips and 0.5 s for the preferred path. The picture does not wait.
