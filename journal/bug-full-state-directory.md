# send failed although every file had arrived

**Found by** an independent model tester.

**Symptom.** The state directory filled during a transfer, and `send` exited 1 without waiting for the end of the session.

**Cause.** It returned the errors of saving the state as its result.

**Fix.** It waits for the end regardless, and prints an unsaved state as a warning.

**Cost.** Exit code 0 no longer implies a saved state. A later run that finds the transfers neither there nor in the registry sends the files again.

**Test.** `TestSendSucceedsAlthoughItsStateCannotBeSaved`.

## Exit code 0 and a later duplicate

Since format 4 the registry keeps the ID of every completion, so a rerun without state duplicates nothing whose ID it derives again. That fails
for a second attempt's key, once the first attempt's failure is pruned, and for files of one path, whose keys depend on whether an earlier release numbered them.

| Option | Why not, or why |
|---|---|
| Exit with 1 for every unsaved state | Brings back the first symptom, and makes scripts repeat a command that has succeeded |
| Keep the IDs of pruned failures in the registry | Covers neither files of one path nor the random ID after eight failures |
| **Exit with 1 only if a delivered file has another key than its first, or shares its path** | Chosen: exit code 0 again implies that a rerun sends nothing |

**Test.** `TestSendWithAnUnsavedStateSucceedsOnlyIfARerunDuplicatesNothing`.
