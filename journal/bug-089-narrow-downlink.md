# Bug 89: speech on a narrow downlink froze the picture

**Found by** an independent model tester.

**How it showed.** With speech on a downlink of 24 kbit/s and a queue of 5 s, the picture on the working uplink stood still
for 20 s of 40.

**Cause.** There were two. The expert took its low rate for throttled UDP, and the handshakes and probes of its TCP and TLS
trials filled the queue that carries the video's reports. And late speech yields to reports only until the queue has failed
to fall for 1 s, which in a queue of over 1 s passed before any report could show the fall.

**Fix.** A low rate starts a trial only on a route with video or files. The time for the queue to fall includes the queue
itself. The second change alone gave 13 and 22 s on real processes; both gave 0 s in three runs. Smaller speech records, and
pacing the backlog at the route's rate, changed little in the simulation and are not kept.

**Cost.** A site that shapes UDP below the rate of speech, without loss, gets no TCP trial from a peer that sends only
speech.

**Test.** `TestLowRateStartsAStreamTrialOnlyForVideoOrFiles` in `internal/peer/engine/dataplane/route`, and
`TestPictureMovesBesideSpeechOnANarrowDownlinkWithADeepQueue` in `internal/harness/simulation`.
