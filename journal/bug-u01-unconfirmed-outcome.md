# The peers disagree while the receiver is cut off at the end

**Found by** an independent model tester.

**Symptom.** A user hangs up at 100% while the receiver's uplink is down. The receiver reports `completed`, and the sender an unconfirmed
failure.

**Why no fix exists.** Take two runs. In one, the receiver publishes the file and its messages are lost. In the other, its disk dies just
before the publication. The sender and the registry receive the same messages in both, so any outcome that they report within a finite
time is the same in both. `completed` would be a silent loss in the second run, and a confirmed failure would be false in the first.
A further exchange before the publication only moves this to its last message. Waiting without limit would break the promise that
every transfer ends.

The failure is therefore marked as unconfirmed, and the registry corrects it when the receiver returns.

**Tests.** `TestSenderReportsAnUnconfirmedOutcomeWhileTheReceiverIsCutOffAtTheEnd` holds the safe behaviour. `TestReceiverThatReturnsLateCorrectsTheRegistry` shows
the correction.
