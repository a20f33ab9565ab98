# SIGTERM to every relay blocked relayed joins for two minutes

**How it showed.** Every relay carried a call and got SIGTERM. A new relayed call waited 117-121 s and a restarted peer 112-115 s. After SIGKILL both took under 2 s.

**Cause.** Each relay waited for its sessions to move, and none took a path.

| Option | Result |
|---|---|
| Exit at once if no other relay runs | Rejected: it ends working calls, and the relay may not be started again |
| Treat stopping relays as usable while they are the only ones | Rejected: their paths would be retired and reinstated whenever another relay fills or frees |
| Place on a stopping relay only what a call needs now | Chosen. The path is retired at once and works; its replacement is a standby, which such a relay refuses, so nothing loops |

A relay that an operator has drained still takes nothing, since that was a choice and can be cancelled.

Afterwards the new call started in 2.6 s, and the restarted one had no gap of a second.

**Left.** The relays still exit together at the timeout, which their calls feel as a SIGKILL.

**Tests.** `TestRelayedCallsJoinAndRejoinWhileEveryRelayShutsDown` and `TestStoppingRelayTakesOnlyWhatACallNeedsAndNoOtherRelayTakes`.
