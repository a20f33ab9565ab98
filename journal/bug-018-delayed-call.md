# A delayed copy of an operator's call took effect

**Found by** an independent model tester, who broke the link between two nodes for some seconds.

**Symptom.** `DELETE` of a session returned 404, and `POST` then created it. When the link healed, 12 of 50 such sessions ended with `operator_ended`.
In the same way a node drained again after its drain had been cancelled.

**Cause.** A node repeats a call until it has a result. The first copy stayed in the broken connection while a later one went through a third node, and the
recipient executed every copy whenever it arrived.

**Fix.** A call that creates or ends a session, or changes a drain, first gets a nonce from its recipient. The nonce admits one execution, and expires when the
caller gives up, with the leader's term, or with the process. A late copy only earns a new nonce, which nobody uses. The caller takes a new call ID with each
nonce, so that it cannot accept an earlier result while a copy with a valid nonce is on its way.

Resetting a failed connection would have passed the tester's case, but a proxy or a paused intermediary delays messages too. Remembering answered call IDs does
not survive a change of leader, and does not stop a call whose caller has given up.

**Cost.** One more round trip between two nodes for each of these calls. A node of the previous release executes its calls without a nonce.

**Tests.** `TestLateCopyOfAnAnsweredEndLeavesANewSessionAlone`, `TestLateCopyOfACancelledDrainChangesNothing` and `TestNonceAdmitsOneCallBeforeTheCallersTimeout`.

**Relays.** A second model tester noted the same fault in a relay's drain, which a cancellation through another node can overtake. A node now dates each request by the
uptime in the relay's reports, and the relay ignores one that precedes the latest from another node. Requests that are closer together than the delay of
a report can be misordered; the command then waits in vain and can be repeated. `TestDelayedDrainDoesNotUndoALaterCancellation` shows the fault.
