# One wrong number in a datagram

## Problem

Several values in the data plane only ever rose: the receiver's position in the fragments, the highest sequence number,
the status number and the time of the newest report. One value that was far too high superseded all later ones. A fragment
index ended the video through every rejoin, and a sequence number made every report of its route malformed. A sequence
number that was one too high was worse: the real packet counted as a duplicate, and was acknowledged but never delivered.

## Options

These were compared on paper. `TestOneWrongNumberDoesNoLastingDamage` then tried 198 changes of one number.

| Option | Why not, or why |
|---|---|
| Reject a value that is far ahead | A long outage legitimately skips over 16,000 fragments, and a new receiver starts anywhere. It also misses small errors |
| Reset everything at each epoch | It would cost a keyframe at each epoch, and needs a stall first. It is done only for a rejoin |
| Accept the value, and let later ones outvote it (chosen) | It needs no new field, and the sender's part also cures a receiver of a457f88 |

- The receiver moves to a fragment that is far away in either direction, and checks each fragment's position in its frame.
- A sender whose receiver needs a fragment that it does not hold for 300 ms sends a keyframe, from the receiver's index if that is higher.
- The highest range of sequence numbers is dropped after three times as many packets have arrived below it.
- The reliable payload of a duplicate is processed. All of it is idempotent, because it may be resent anyway.
- A status or report supersedes older ones for only 500 ms. A step of the other peer's clock needs two reports.
- Arrival times before a packet's departure are ignored, because they set a round trip of zero for 20 s.
