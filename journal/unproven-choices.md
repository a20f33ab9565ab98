# A successor that cannot prove the latest choice starts muted and paused

## Problem

At cea17701, four files of the engine ordered the choices of a user's devices by three clocks, and the other peer passed an uncommitted mute
to the next device. A mute was still lost if it had reached nobody, if the other peer restarted, if a browser was killed on full storage, or
if site data was blocked and a router added a history entry. The next device's inputs equal those of a run without that mute, so no ordering can fix this.

## Decision

Order nothing. An instance continues the last choices only if two things hold, and otherwise commits a mute and a pause with the origin `UNPROVEN`:

1. Its store has seen every earlier instance of its role.
2. No write of the state can have been lost.

`intent.MergeChoices` is the whole decision for one setting. Devices tell each other only to stop, and each stop applies once.

### Proof that no other device came between

| Option | Judgement |
|---|---|
| The stored generation is the previous one | Needs no server change, and is the rule with nodes of earlier releases. But a page that is reloaded between its early hello and its first write would need a click |
| The state lists its instances' IDs | Needs a write before each hello, which the browser's early hello exists to avoid |
| **The registry stores the newest generation of any other store** | Chosen, as `required_generation` in format 5. A restore raises it, because a lost commit may be another device's |

A role with no registration in the backup is not paused after a restore, although its device may have muted. That would pause the first call of every scheduled session.

### Proof that the store is complete

Requiring a clean close is sound, but costs a click after every crash, and a phone kills tabs all the time. Instead a refused write leaves a trace.
In Go that is an empty file. In a browser it is the deletion of a marker. These deletions were tried on a full ext4 disk, after IndexedDB had refused a write,
and read back after a kill with the space freed:

| Deletion of | Chromium | Firefox |
|---|---|---|
| An IndexedDB record | Refused | Refused |
| An IndexedDB database | Refused | **Works** |
| A cache entry | **Works** | Refused |
| A cache | Refused | Refused |
| An OPFS file | Worked once; it also writes to an index | Refused |

A reload needs no marker, because `localStorage` has then lost nothing. With site data blocked the state is in the history entry, and is written again whenever the entry changes.

### Peers of earlier releases

Pausing their successors in the registry would strand deployed cameras, which have no way to state a choice. The other peer therefore still keeps an announced mute
until such a successor has made an intent, and repeats it to that one (`legacy_successor.go`, 66 lines in place of 127).

A small program on each SDK ran against real nodes: a first call, a restart, a mute without signaling and a change of device, a resume, and another restart. In all four mixes (nodes of
either release, with the technician of one release and the expert of the other), the expert got no frame and no sound after the change, and no restart needed a click.

### A clock that is corrected during a start

A browser cannot tell a forward step of its wall clock from sleep, so a new device could look older than the one that it should replace. In the first 10 s of an instance, a step
now counts only as far as the socket's age at the node confirms it. A device that sleeps that early, without a socket, takes the call over when it wakes, muted and paused.
A correction after more than 10 s offline still looks like sleep.

## Wrong guesses

- A mark written in `pagehide` was to prove a reload with blocked site data too. Chromium reloads the history state from before that event, so every reload was paused.
  The navigation's type is the proof there.
- An unproven start first kept the origin `USER` if the user had been muted anyway. A stale stored mute then came back without an explanation. It has its own origin now,
  which also keeps an unattended successor from clearing it.
- A stored unmute could override a later mute that the registry had and the disk had refused. It is dropped if the registry has an intent that the store never saw.
- The general simulation found the mutant without the rule only at seed 864, since few seeds change devices with an uncommitted mute. `TestChoicesHoldAcrossRandomDeviceChanges` finds it at seed 34.

## Results and cost

| Run | Result |
|---|---|
| General simulation, seeds 700,001 to 704,000 | No violation of a choice. Seed 700,777 stays `video_late` in a session without a device change |
| Random device changes, seeds 701,001 to 711,000 | No muted sound and no paused picture. Seed 705,624 repeats stale requests after a restore |

A change of device costs two clicks, and so does the first restart after a restore. The engine lost 74 lines, and `Engine` has no state of choices left. The
whole product gained about 280: the SDKs' new fields and texts, the two markers and the registry's field.
