# An outage was shown as a closed program

An independent model tester let a satellite call outlive its token, and then failed the technician's downlink, restored it for a few seconds, and failed the whole link.
In 14 of 24 calls the API said `absent` and the expert `peer_absent`, so no alert would have fired.

**Cause.** The peer closed its old socket as soon as a new one opened. The node refused the new one for its token, so the leader saw only that the peer had closed its newest socket.
Any other refusal, or a lost hello, had the same effect.

**Fix.** The old socket stays open until a node accepts a later one, or closes it for silence. A message that announces the replacement was rejected: it can be lost with the socket, and released nodes ignore it.

**Cost.** A second socket for one round trip. Released peers keep the fault.

**Tests.** `TestReplacedSocketStaysOpenUntilANodeAcceptsAnother`. `TestSilentSocketIsReplacedAndRequestResent` required the closing at the open, and now requires it at the acceptance.
