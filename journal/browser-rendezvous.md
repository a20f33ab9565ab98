# A browser at the rendezvous

## The problem

With every signaling node dead, a browser call stayed frozen after it had lost both relays, both addresses or the expert's interface. The engine's
[rendezvous](../docs/tickets.md) sends datagrams to a relay, and a page has no datagram socket. The remote standby had also never been measured in a browser.

## The carrier

| Option | Objection |
|---|---|
| The relay's [data channel bridge](signaling-bridge.md) | It needs UDP, and a relay's restart invalidates its URL. Not built |
| HTTP requests with long polling | Pooled connections hang after a change of address, and each packet needs a request. Not built |
| A WebSocket on the relay's TLS port | Chosen. It needs no new port, passes proxies, and opens in four round trips |

The ticket never reaches the TURN client: the relay answers with an ordinary credential, so the code for peer connections did not change.

## Chromium delays the WebSockets of a page that keeps failing

The first version passed every test, because each struck 2 s after the nodes had died. After 50 s, the same faults froze Chromium's picture much longer. Chromium delays a new WebSocket by
1-5 s times 2^(n-16), where n is the pending dials plus the failures for each success in the last minutes, at most 16. The dials to dead signaling nodes had used that up, and the delay
also exceeded the link's dial timeout. Firefox counts failures for each host, and took 2.2 s.

| Option | Objection |
|---|---|
| Keep a link open while no node runs | A change of address ends it, and the next dial is delayed |
| Dial live relays often, to add successes | A TLS handshake at a relay for every few failures of every call |
| Dial the nodes less often | Even one dial in 8 s reaches the limit |
| After four failures, ask the host by HTTP before dialing it | Chosen. Failed requests do not count |

| Chromium, 50 s after the nodes died; one run each | Without the request | With it |
|---|---|---|
| Both relays die | 8.7 s | 1.7 s |
| Both addresses change | 3.3 s | 1.5 s |

**Cost.** The socket that ends a long outage takes three more round trips and one more handshake. The first dial to a relay never waits. In case a page's policy blocks the request, one dial skips it every 15 to 60 s.

## Results

[The browser SDK](../docs/browser.md#without-signaling-nodes) has the figures and their method. Before this work, each of the four faults left both browsers frozen for the 15 s that a run waited.
The region's failure did that with cea17701, and cost 0.25 s in Chromium and 0.15 s in Firefox once the [remote standby](remote-standby.md) existed. Those are single runs.

Further single runs, two at a time on four cores:

| Longest gap, s | Chromium | Firefox |
|---|---|---|
| UDP blocked from the start: both relays die; both addresses change; the expert changes interfaces | 2.1; 1.8; 2.5 | 2.1; 2.6; 2.4 |
| A round trip of 600 ms with 1% loss: both relays die; both addresses change; a new network without UDP | 7.4; 7.9; 10.8 | 10.1; 6.3; 10.2 |

While two calls shared the four cores, Firefox also took 3.4, 4.6 and 5.5 s on the 60 ms link. The cause was not established.

## What stands in the way

- **Satellite links** pay 10 to 18 round trips: the WebSocket, the wait for the old paths, then allocation, ICE and DTLS. A link that stays open while no node runs would save four after a relay's failure.
- **Chromium reports a new interface 1.5 to 2 s late,** which is probably most of the expert's 2.4 s. A connection that follows the default route, like the field peer's roaming one, could avoid that.
- A WebSocket follows the default route. If that interface is silent and no route works either, a browser does not reach the rendezvous.
