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

**Open.** A second *device* shares no store with the first, and has no path until the registry admits it. With every node down, no message leads from it to
the first device or to the expert. The first device's inputs then equal those of a call in which no second device exists, and that call must keep its picture.
With nodes but no majority, a gateway could pass on the choice, but could not tell which device is the newer; that was not built.
`TestPauseOnAnotherDeviceStopsTheFirstWithoutARegistry` is expected to fail.
