# Bug: a restore and a repeated creation undid a pause

**Found by** an independent model tester.

**How it showed.** A call began after the last backup, and the technician paused. After the restore the application created the session again. The technician's program joined from its store and sent video.

**Cause.** Another creation time counted as the reuse of an ID, which discards the stored choices.

**Fix.** The registry states `min_token_issued_at` for an ID whose session it has deleted. Without that, the earlier session may have been lost while it ran, so the device keeps its user's mute and pause.

**Cost.** A reused ID starts muted or paused if the registry no longer remembers the deletion, and that device was so at the end. The expert's pause binds the technician only once the expert's earlier device has returned.

**Test.** `TestMuteAndPauseOutlastASessionOfWhichTheRegistryHasNoTrace` in `internal/peer/engine`. `TestRecreatedSessionInheritsNoPendingActionOrOffer` now states that limit, as the registry does after a deletion.
