# Leads about the signaling nodes

**Found by** independent model testers, who read the code but did not run these cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A relay's drain got 202 and never began | The command was lost with the relay's connection | The request waits for a later report of the relay, or returns 503, which the command retries | `TestDrainThatDoesNotReachItsRelayIsNotAccepted` |
| A node that was being removed was ready, although it refused every socket | Readiness asked only for membership | A leaving node is not ready | `TestLeavingNodeIsNotReady` |
| A forced start waited for a mistyped member, which only the log named, after 30 s | | Its readiness names the silent members | `TestForcedStartWaitsForAMemberThatTheOlderDiskDoesNotKnow` |
| A full node refused the new device of a joined session | The gateway took every hello without `session_known` for a new session | Within half of the reserve, the leader decides | `TestNewDeviceOfAJoinedSessionUsesTheReserveOfAFullNode` |
| A relay path could not follow a new address after a leader change | The expert's description was acknowledged although the commit of its ICE credentials was lost | The leader holds the acknowledgement until the commit, so the expert repeats the description. A copy at the gateway would be lost with that node | `TestDescriptionIsUnacknowledgedUntilItsCredentialsAreCommitted` |

**Cost.** A request to drain a relay waits for its report, at most 5 s. A description with new ICE credentials is acknowledged one commit later, and a full node forwards more hellos to the leaders. None of this was measured.

## Not changed (open)

- A middlebox that resets a socket and then blocks the peer makes it `absent` rather than `degraded`. The kernel of a killed process with unread input sends the same reset.
  A peer that can reconnect corrects it at once.

| Bug | Test | Idea, not tried |
|---|---|---|
| The reset | `TestPeerBehindAResettingMiddleboxIsNotAbsent` | Count only a close frame or FIN as the peer's. Some killed programs would then be `degraded` |
