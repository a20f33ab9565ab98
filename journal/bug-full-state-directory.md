# send failed although every file had arrived

**Found by** an independent model tester.

**Symptom.** The state directory filled during a transfer, and `send` exited 1 without waiting for the end of the session.

**Cause.** It returned the errors of saving the state as its result.

**Fix.** It waits for the end regardless, and prints an unsaved state as a warning.

**Cost.** Exit code 0 no longer implies a saved state. A later run that finds the transfers neither there nor in the registry sends the files again.

**Test.** `TestSendSucceedsAlthoughItsStateCannotBeSaved`.
