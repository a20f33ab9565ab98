# Recovering Chromium's ICE in fewer round trips

## Problem

Between two Chromium browsers, a blackout or a change of address took 1 to 3 s longer than its target. Timelines of ICE
events, and `getStats` of every candidate pair each 100 ms, showed where the time went.

Figures are seconds to a fresh picture at 1% loss, from one to three runs each on a busy machine.
`docs/browser-benchmark.md` has the repeated ones.

| Case | Before, 60 / 600 ms | After | Target |
|---|---|---|---|
| Blackout of 8 s | 0.32-0.36 / 1.3-1.7 | 0.28-0.35 / 1.25-1.4 | 0.3 / 1.1 |
| Blackout of 20 s | 0.38-0.73 / 2.2-2.3 | 0.26-0.42 / 1.0-1.8 | 0.5 / 1.1 |
| Blackout of 3 minutes, at 600 ms | 4.0 | 2.0 | 1.1 |
| NAT rebinding | 0.6-3.5 / 2.9 | 0.8-1.1 / 1.55 | 1 / 3 |
| New address | 1.8-2.2 / 4.2-4.6 | 2.0 / 3.3 | 1 / 3 |

## Causes and changes, in the order tried

| Cause | Change | Result |
|---|---|---|
| The expert could not check a new address until it had the restart's password | Roll the restart back, after which Chromium gathers under the old credentials. This replaced credentials sent in a datagram | At 600 ms: rebinding 1.7, blackout of 20 s 1.9, new address still 4.4 |
| The discarded restart doubled the candidate pairs | The field peer gathers nothing for it | New address 4.0 |
| The field peer offered the restart, so both ends were controlling, and its first checks failed | It gathers as the answerer | New address 3.3; ICE connects one round trip after a blackout |
| Video waited for a datagram of the expert after ICE had connected | `Engine.RouteVerified` | 1.03 in the one run in which the field peer knew the new epoch in time; no gain otherwise |
| After any fault the selected pair was peer-reflexive, and Chromium pruned the next one as no better | The expert advances the remote generation at each silence, and the field peer gathers without STUN | Later rebindings at 60 ms: from up to 2.8 to 1.0-1.1 |
| The expert sent nothing once its pairs had failed, and its NAT mapping expired. Recovery waited for signaling: 6.0 after 3 minutes | It checks a dummy address through the relay | 2.0. With signaling blocked, the call did not return before this change |

Ranking published reflexive candidates by generation did not end the pruning, because an address that was learned during
an outage is never published. It is kept for the direct path. Not built: a controlling field peer, which should save one
round trip after a new address, but needs the same roles from Firefox and Go.

## What remains

- **Blackouts.** Chromium sends nothing until a check is answered: one round trip. The expert has adopted a new epoch
  during the outage and drops frames until the field peer has it: half a round trip more, or one once the expert's pairs
  have failed. The picture takes another half. That is 1.2 or 1.5 s at 600 ms, before encoding and decoding.
- **New address.** Chromium reports it 1.5 to 2.0 s late, which alone exceeds the target at 60 ms.
- **First picture.** Unchanged at 4.3-4.5 s at 600 ms in six runs. TCP, TLS, the WebSocket upgrade, the join, ICE and
  DTLS take one round trip each and the picture half of one: 3.9 s. A join inside the upgrade request would save one, less
  the 0.27 s in which the dial now overlaps the module's loading, so it would not reach 3.5 s. It was not built.
- **Traces.** Each gap was compared with the trace's capacity. On AT&T the picture froze for 11.1 and 11.6 s, and a plain
  call's for 9.3 and 11.9 s; the earlier 20 s came from an older build. On UMTS, gaps totalled 48 and 54 s, and the uplink
  itself pauses for 41 s. The largest excess, 7 to 20 s, follows the longest outage: the uplink works while the downlink
  delivers about 60 kbit/s. Probes and ICE checks have probably filled its queue; the queue was not measured.

## Relay quota

Each change of address leaves up to four allocations that the browser cannot delete, so by count the second change
exceeds the quota of 16 with two interfaces. The relay now replaces an idle allocation at the quota. Five rebindings with
two interfaces then had no refusal, and the TCP route took over in 0.35 s when UDP was blocked.

## A test failure

The two-interface test once saw the satellite's round trip beside the cellular interface's name. Statistics are current,
while a status changes its interface at most once a second. Sampling both every 20 ms showed the status 0.21 and 0.28 s
behind, each time 1.0 s after the previous status. The test was wrong to read them as one.

## A file of 2 GiB

It arrived identical in 302 s beside video, of which 36 s were the import. The anonymous memory of the whole browser
peaked at 544 MiB from 355 (sender) and 618 MiB from 331 (receiver). Only the peaks were recorded.
