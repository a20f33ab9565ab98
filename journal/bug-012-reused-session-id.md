# A session inherited the store of an earlier one with its ID

**Found by** an independent model tester.

**Symptom.** After `send --end-session`, a `send` in a new session with the same ID printed "ended" and never exited. And 24 hours after
the old session's end, the store of the running session was deleted with its saved chunks.

**Cause.** The store and the state were named by the session ID alone. The stored leave ended the new instance, and the marker of the old
end matched the same store ID.

**Fix of the marker.** It names the instance, with its start count, so any later opening makes it void. Removal begins with a rename, which
cannot succeed after a takeover. A marker of an earlier release is void if the session's directory has changed since.

**Fix of the state.** Updates carry the session's creation time, and the state stores it. If they differ, the engine discards the stored
choices, outcomes, publication records and freezes, and fails the stored offers. Without a creation time, as with earlier nodes or states,
a first generation or a live session after a committed leave shows the same. That misses a new session which another device of the
same role joined first.

A stored leave cannot be judged before the registry answers. The first attempt ignored it until then, and the simulation's checker
rightly objected: the instance was `recovering` although its user had left. It is now `connecting`, requests no join, and ends after 15 s
without an answer.

**Cost.** A peer that restarts after its own leave reports `ended` a round trip later, or after 15 s if it is offline.

An independent model tester then found these faults of the fix, each of which now has a test:

| Fault | Correction |
|---|---|
| A failed offer bound its idempotency key in the new session | The engine reports the failure, and forgets the ID |
| An unfinished incoming file failed at the end of the new session | It is forgotten, unless it was verified |
| Each refused run renewed the marker, so a scheduled job could never use the ID again | A run without transfers keeps the marker's time |
| `send` reported the earlier session's files as sent, if no session existed yet or the nodes gave no creation time | Stored outcomes count only in an identified session |

**Tests.** `chunkstore/session_reuse_test.go`, `engine/session_identity_test.go`.
