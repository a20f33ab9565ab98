# Bug: a restart voided an announced cancellation or pause

**Found by** an independent model tester.

**How it showed.** A sender without signaling cancelled a file, which the receiver learned on the route. The sender then
restarted on the same store, and the file was published. A pause was likewise undone for 0.6 s.

**Cause.** The registration of a new instance discarded all that its predecessor had announced. The new instance repeated it
one round trip later, by when the receiver had verified the file. A restart of the receiver forgot the announcement too.

**Fix.** An announcement outlasts a new instance on the same store, until that instance's first heartbeat or commit. The peer
that received it also stores it until the registry has it.

**Cost.** One more write of the peer's state for each choice of the other user.

**Test.** `TestAnnouncedChoicesHoldThroughARestartOfEitherPeer` in `internal/harness/simulation`.
