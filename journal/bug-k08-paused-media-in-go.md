# K8: paused or muted media in Go (partly fixed)

**Found by** an independent model tester, as two exemptions that its checker needed.

## A pause that the field peer learned late

**How it showed.** Pictures that were captured during the expert's pause were decoded after its resume.

**Cause.** The expert dropped frames by their arrival. A field peer that had missed the pause kept sending, and its frames in flight arrived after the resume.

**Fix.** After its own resume, the expert waits for a keyframe whose age proves a later capture. The bound of an age exceeds the true one by the least delay
towards the field peer, which the resume also takes, so a field peer that has obeyed the pause loses no frame. Nothing can stop the sending itself before the
pause has arrived.

**Cost.** Where the field peer missed the pause, the picture resumes one keyframe request later.

**Test.** `TestPictureTakenDuringTheExpertsPauseIsNotShownAfterIt` in `internal/harness/simulation`.

## A capture that was dated late

An independent model tester saw a frame from 6 ms before a resume leave. The SDK turned the capture time into an age before it waited for the session's mutex, and
subtracted that age afterwards. Plans, forwarded frames and audio now convert the time after the session's clock is read.
`TestWaitingForTheSessionDoesNotDateACaptureLater` in `internal/peer/native` shows it.

## A replaced instance without a majority

**How it showed.** A second instance opened the same store and paused and muted. The first kept sending.

**Cause.** A Go instance learned of its replacement only from the registry or from a failed write, and a working call writes nothing. A browser
already learns it from its stolen lock.

**Fix.** The driver asks the store every 50 ms, on a goroutine of its own so that a hung disk blocks no media.

**Cost.** Twenty `stat` calls a second. A second instance now stops the first even if the registry then refuses it.

**Test.** `TestInstanceWithoutSignalingStopsWhenAnotherOpensItsStore` in `client`.

## A second device without a majority

**How it showed.** The user opened the call on a second device and paused and muted there. The first kept sending until the registry had a majority. An independent model checker
rejected the argument that nothing could be done while nodes are reachable.

**Cause.** Only the registration of the second device stopped the first.

**Fix.** Gateways pass the second device's choices to every socket of the session, and the other peer passes them on in heartbeats. Nobody needs to know which device is the newer:
the first applies a choice that is younger than its own start and its user's last action, as an ordinary action that it shows, stores and announces. It clears only what it has set that way.
It does not commit those choices while the second device repeats them.

**Failed attempt.** The first version took up to 20 s with two of three nodes down, because a shed peer in a call dials only every 8 s and had no socket meanwhile.
Faster dials would have multiplied the remaining node's handshakes. The shed socket now stays open until the peer has another.

**Cost.** Two messages a second to each node for each such device, and a second socket for one round trip. A first device of the earlier release ignores the choices.

**Tests.** Those of `other_device_test.go` in `internal/harness/simulation` and in `test/acceptance`.
The history's checker now allows a mute and a pause that a user has not chosen once that user has left and has used two devices, because a leave reaches the first device as both.

**Bugs of that fix.** An independent model tester found the first two. The third had been accepted as a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The second device was muted again after an unmute that it had made without signaling | The first committed its copy of the mute with the time of the commit. Holding the commit back only covered 15 s | The stored copy has the time of its original, and so has the intent | `TestCopiedChoiceDoesNotOverrideALaterOneOnItsDevice` |
| With an unmute on a second device and a later mute on a third, the first alternated between them | It remembered one other device, so each repetition looked new | It keeps the newest choice of up to 8 instances, and applies the newest of all once | `TestNewestChoiceOfSeveralDevicesBindsTheFirst` |
| A token of an ended session with the same ID could mute and pause the call | Without a leader, no node knows which tokens are revoked | Peers learn that limit when they register, and nodes name the token's issue time | `TestTokenOfAnEarlierSessionChangesNoChoiceWithoutAMajority` |

These add three fields to the protocol and the store. [The order of choices on two devices](bug-choices-of-two-devices.md) had further bugs.

**Open.** A second device shares no store with the first, and has neither the keys nor the addresses of the call's paths. If it reaches no node, or no node reaches either peer, no message leads from it to
the first device or to the other peer. The first device's inputs then equal those of a call in which no second device exists, and that call must keep its picture.
`TestPauseOnAnotherDeviceStopsTheFirstWhileEveryNodeIsDown` is expected to fail.
