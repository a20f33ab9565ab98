# The advised rerun of send --end-session failed

**Found by** an independent model tester.

**Symptom.** `send` was interrupted after its last file. The rerun exited 1 with "the session has ended".

**Cause.** It gave up before it compared its files with the completed transfers.

**Fix.** It compares them with its state's completions also in an ended session, and fails only if one is missing.

**Cost.** The rerun reads and hashes its files before it answers, where it used to fail at once.

**Test.** `TestSendInAnEndedSessionSucceedsOnlyForDeliveredFiles`.
