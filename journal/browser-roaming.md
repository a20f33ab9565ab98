# New addresses and relay allocations in Chromium

Figures are from one to four runs on a busy machine, at 60 / 600 ms.

## A new address

Chromium's list of interfaces changes 1.5 to 2 s after the system's, so recovery took 2.1 / 3.4 s.

| Option | Result |
|---|---|
| A new peer connection | Not built. It shares the document's list, and needs signaling and DTLS |
| The primary connection on the wildcard address | Not built. It could not name its interface, or find one that appears during an outage |
| A further connection on the wildcard address, from a frame without capture permission | Chosen: 0.47-0.95 / 2.3-2.9 s |

That first result was too kind. The benchmark changed only the private address, so the relay's permission stayed valid. With a new
public address the roaming connection was refused (2.4 s), because the relay knew only the primary connection's ICE
credentials. It now gets a list, and the case changes both addresses. Eight NAT rebindings in one call then froze for 0.49 to
0.95 s, but for one of 1.7 s that followed the previous restart within 2.5 s.

Only the roaming connection now restarts 150 ms into a silence; the two primary ones did before, and now wait 3 s.

## Blackouts

Chromium queues what a lane writes while ICE is not writable. Dropping it, together with other changes to the data plane, took
blackouts of 8 and 20 s at 600 ms from 1.29 and 1.38 s to 1.23 and 1.25 s. The floor is two round trips: one until both ends
are writable, half of one for the new epoch, and half for the picture. Two ways to remove the middle half were rejected:

- Showing frames of the previous epoch breaks the fence.
- A relay that answers the expert's checks would keep it writable, but defeats ICE's consent and its choice of a new pair.

## Allocations

| Connection | Before | Now |
|---|---|---|
| Primary | 3: the expert could not know whether the field peer was a Go program, which has no stream connection | 1: the instance says so |
| Stream | 4: TCP and TLS at both ends | 2: TLS. Both protocols where UDP does not work, or after a failure |
| Roaming | | 1 |
| Alternate, with a second interface | 3 | 3 |

## UDP blocked at 600 ms

The timeline showed three causes. The ranking tried the relay's dead UDP route for a round trip before TLS, and each TCP
retransmission cut the estimate from 400 to 24 kbit/s; the data plane now does neither. The third remains: about 100 segments
a second at 1% loss stop the stream for a round trip once a second. Sending everything on two streams would hide about half
of that, at twice the bytes; it was not built.

## Without a NAT

Another rig measured 2.4 to 2.7 s for a new private address, against 0.8 s here. It had no NAT, which was the first
suspect, but logs of the candidates showed two causes.

1. It grants the camera through DevTools. That override precedes the frame's permissions policy, so the roaming
   connection was bound to an address, and waited 1.5 s for Chromium's list of interfaces. A permission stored in the
   profile, as a user's is, leaves it unbound. Sandboxed, credentialless and `srcdoc` frames were bound too.
2. The old host candidate outranked the new peer-reflexive one, which cost 1.6 s more after the address had been gathered.
   Host candidates of a relay path now rank just below, as server-reflexive ones did.

| Three runs at 60 ms, on a machine at three times its cores in load | Freeze, s |
|---|---|
| With the override | 1.89, 2.15, 2.44 |
| Without it | 0.53, 0.82, 1.82; in the last, the route was back after 0.8 s and the picture then paused again |

A new frame should get a new list of interfaces at once, but its connection needs a new WebSocket, an answer and DTLS: an
estimated 1.2 s at best. It was not built, since it would serve only under DevTools.

## Connectivity checks on a link that fades

On the UMTS trace the link holds packets for 20 s. Chromium checks each peer connection that has lost its link every 48 ms,
about 21 kbit/s, and no interface slows that. With four connections the checks filled the queue ahead of the speech.
Closing a connection is the only way to silence it, so a relay path now keeps only its roaming connection through a fault
of over 5 s, and the expert reopens the others 4 s after it. The direct connection restarts after 12 s of silence, not 3 s.

| One capture each, before the second change | Before | Spares closed |
|---|---|---|
| TLS to the relay in the 12 s after the fade, up and down | 64 and 68 kbit/s | 13 and 12 kbit/s |
| Words understood within 1 s, up and down | 11 and 13% | 13 and 16% |
| Picture over 1 s old, of 75 s | 54 s | 48 s |

The gain in speech is within the noise. The roaming and direct connections still send about 45 kbit/s of checks in the
fade, against 21 for one plain connection, and speech is already late in the 20 s before it.

With two interfaces nothing is closed, because the roaming connection follows only the default route. Delaying the
roaming restart on a link that has recently paused was not built: it would slow the recovery from a handover, which often
follows a fade, and the checks of one connection have the same rate however many pairs it has.

## A stream connection on a narrow link

At 64 kbit/s the setup of the TLS connection lost packets on the full link, and its checks then took 25 to 50 kbit/s for a
minute. While UDP works and the estimate is under 150 kbit/s, the field peer now closes a stream connection that has not
opened in 8 s, and leaves its replacement unanswered, which costs nothing and needs no change at the expert. It answers
once the link is wider or UDP is lost, so a UDP block on such a link takes a TLS setup longer to heal.

In two runs of `speech-64k` on a busy machine, the words understood within 1 s rose from 0 and 2% to 89 and 34%.
