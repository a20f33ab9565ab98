# Bug 75: webhook retries reuse a dead HTTP/2 connection

**Found by** an independent model tester, at bfc521f.

**How it showed.** After a silent loss of its connection, an endpoint got no event for 408 s, although it answered new connections.

**Cause.** The timeout of a request resets only its HTTP/2 stream, and the transport sent no pings.

**Fix.** The dispatcher pings a connection that is silent for 4.5 s, and closes it 4.5 s later, which is before the retry. The API client
had the same fault and pings after 25 s.

**Cost.** One ping each 4.5 s on an idle connection, for at most the 90 s that it stays open.

**Tests.** `TestRetryLeavesADeadHTTP2Connection`.
