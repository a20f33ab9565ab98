# Bug 94: a webhook answer of 101 hangs the delivery and the shutdown

**Found by** an independent model tester, at bfc521f.

**How it showed.** The event was never retried, and the node did not exit on SIGTERM.

**Cause.** The body of a 101 is the raw connection, which no timeout or context interrupts, and the dispatcher drained it.

**Fix.** It closes that body without reading, so the answer is a failed delivery.

**Cost.** None.

**Tests.** `TestSwitchOfProtocolsIsAFailedDelivery`.
