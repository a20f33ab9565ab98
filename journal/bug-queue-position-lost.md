# A node's restart sent waiting sessions to the end of the queue

An independent model tester restarted one of three nodes while 20 sessions waited for admission. Four or five of them lost their positions.

**Cause.** A new leader orders the queue by the age of each request, and a gateway knew only the time since its own socket had received it.

**Fix.** A peer that resends such a request states how long it has waited. A refusal starts that time again, so a request that has spent an admission does not come first a second time.

**Cost.** A client can claim up to an hour, and so pass others in its class. It still has one entry, and one new path in 3 s. Released peers state nothing, and are served as before.

**Tests.** `TestSessionKeepsItsQueuePositionOnNewSockets` and `TestResentRequestStatesItsWaitUnlessItWasRefused`.
