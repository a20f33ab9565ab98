# A restarted receive forgot a failure

**Found by** an independent model tester.

**Symptom.** After an unconfirmed failure and a restart, `receive` printed nothing and exited 0.

**Cause.** The engine hid every unconfirmed outcome that an earlier instance had seen, in case that instance had reported
another.

**Fix.** A receiver's state lists the files that it has published, so it repeats the failure of any other. A state from
before that list existed can repeat an unconfirmed failure for a published file.

**Test.** `TestRestartedReceiverRepeatsAnUnconfirmedFailure`.

## Resolved failures displaced a real one

An independent model tester let 100 files fail and arrive at their repetition. They filled the 8 KiB of failures that a restarted peer is told of, so `receive` again
exited 0 without an older file. Each sender's failures that nothing has resolved now have their own 8 KiB, which costs a restarted peer up to 16 KiB more.
`TestResolvedFailuresAndThoseOfTheOtherSenderDoNotHideAMissingFile` shows it.
