# An outage was shown as a closed program

An independent model tester let a satellite call outlive its token, and then failed the technician's downlink, restored it for a few seconds, and failed the whole link.
In 14 of 24 calls the API said `absent` and the expert `peer_absent`, so no alert would have fired.

**Cause.** The peer closed its old socket as soon as a new one opened. The node refused the new one for its token, so the leader saw only that the peer had closed its newest socket.
Any other refusal, or a lost hello, had the same effect.

**Fix.** The old socket stays open until a node accepts a later one, or closes it for silence. A message that announces the replacement was rejected: it can be lost with the socket, and released nodes ignore it.

**Cost.** A second socket for one round trip. Released peers keep the fault.

**Tests.** `TestReplacedSocketStaysOpenUntilANodeAcceptsAnother`. `TestSilentSocketIsReplacedAndRequestResent` required the closing at the open, and now requires it at the acceptance.

## A middlebox's reset

An independent model tester reset a running peer's socket and then blocked the peer, which was reported as absent.

**Cause.** The node took every end of a connection soon after a message for the end of the program.

**Failed attempt.** A TCP reset no longer counted, on the assumption that the kernel closes a killed process's socket in the orderly way. It resets one that has unread input.
An independent model tester then saw an outage in place of `absent` in 12 of 12 kills after a hang of 2 s, and in 12 of 20 kills on starved cores. A killed expert's absence was recorded
as a freeze. A force quit is more common than such a middlebox, so the change was undone.

**Fix.** A middlebox that resets the node's side and then blocks the peer gives the node exactly the input of a killed process, so no rule can tell them apart. The status
now claims only what both have in common: `degraded`, `connection_closed`. `absent` needs a farewell. Freeze records and relay capacity still treat either closure as the program's end,
which keeps what the failed attempt lost.

| Farewell | Why not, or why |
|---|---|
| Any WebSocket close frame | Browsers and proxies send one when a socket is only replaced or idle |
| A message from the page on `pagehide` | The socket belongs to a worker, which may be terminated first |
| **A message when the engine stops, and close status 1001** | Chosen: the first also crosses tunnels and custom dialers. Chromium and Firefox send the second for a closed tab, also with a released SDK |

**Cost.** A killed program is `degraded` for 15 minutes, or 2 hours while the other user waits, counts toward the alert, and keeps its socket capacity for that time. So does a released Go peer that closes normally.
A proxy that sends 1001 on its own is still believed.

**Tests.** `TestPeerBehindAResettingMiddleboxIsNotAbsent`, `TestClosureWithoutAFarewellIsDegraded`, `TestOnlyAProgramThatStopsItselfIsAbsent`, `web/test/browser/farewell.test.ts`.
