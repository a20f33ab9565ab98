# A restarted receive forgot a failure

**Found by** an independent model tester.

**Symptom.** After an unconfirmed failure and a restart, `receive` printed nothing and exited 0.

**Cause.** The engine hid every unconfirmed outcome that an earlier instance had seen, in case that instance had reported
another.

**Fix.** A receiver's state lists the files that it has published, so it repeats the failure of any other. A state from
before that list existed can repeat an unconfirmed failure for a published file.

**Test.** `TestRestartedReceiverRepeatsAnUnconfirmedFailure`.
