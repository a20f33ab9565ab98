# Relay tickets and the rendezvous

## The problem

With no signaling node, a call had only the paths that it already held. In `signaling-outage.yaml` a relayed call that lost both relays froze until the nodes
returned, 40 s at p99, and a direct call with a new address and a dead standby for 29 s. Descriptions travelled only through a shard leader, and a new relay path needed a commit and an admission.

## The design, and what it replaced

The first design had a signed ticket that is itself the TURN credential, relays that ask the admission leader while they hold its lease, and a session key from the leader.
Each was replaced before it was built, for the reason in this table. [The manual](../docs/tickets.md) describes the result.

| Question | First design | Built | Why |
|---|---|---|---|
| How does a relay verify a ticket? | A cluster key that the nodes distribute | An HMAC for each listed relay, under a secret that the relay derives from its node key | A relay has no disk. After a restart in an outage it would have had no key, and a tenth of the scenario's relays restart. There is also no key to rotate |
| What opens the path? | The ticket, as a TURN username | A request at the rendezvous, which returns an ordinary credential | An Allocate can carry neither a priority nor ICE credentials, and a browser fails it for good. The TURN code and both drivers open a ticket path unchanged. The cost is one round trip of the expert |
| Who spends a share? | The relay asks the leader while it has a lease, and otherwise uses its bucket | The relay owns the share, and lends it in each report | One rule in one direction covers every partition, and the relay need not know which node admits. The cost is 2.8 s for the first stalled call at a relay that hears a leader |
| How large is a share? | 400/30 | A whole number: nine tenths of the budget over the relays, at most a quarter | The budget is a count in any second, so fractions would add up. A leader that hears no relay must still admit direct calls |
| Which key seals signals? | One from the leader | Random bytes of both instances, in their registration | A key under the token key changes in a rotation, and peers renew at different times. The bytes also show that both peers can use a ticket |
| How is a path recorded? | The registry adopts it | It can complete an attempt, and is then replaced by a granted path | Adoption needs placements, reservations and credentials for a path that the registry has not made. The replacement costs an admission, but nobody waits for it |
| When is a ticket sent? | With the grant | On request, once the call works | The leader keeps no state, a reconnection storm costs nothing, and 1 kB does not precede the first picture |

## Results

Real-time figures are single runs on four cores of a shared machine, whose hypervisor withheld up to 46% of their time. The generator lagged in each run of the scenario but the first, so they are formally invalid.
"Before" is cea17701.

| `signaling-outage.yaml --scale 0.01 --byte-scale 0.01 --tls`: 400 calls, 3 relays, 4 admissions/s | Goal | Before | First build, seed 47 | Final rules, seed 247 |
|---|---|---|---|---|
| p99 excess freeze of relayed calls, s | 2.8 | 40.0 | 4.2 | 0 |
| The same of direct calls with new addresses: p50; p99 | 1.1; 2.2 | p99 29.2 | 0; 3.5 | 0; 0.98 |
| Stall of unchanged direct calls, p99.9, s | 0 | | 1.5 | 0 |
| Save gap after the nodes' return, p99, s | 7 | | | 3.1 |
| Most admissions in a second, of leaders and relays | 4 | | 4 | 4 |
| Generator's lag, p99, ms | 50 | | 49 | 51 |

Two runs between these lagged by 110 and 194 ms. They missed the goals through stalls of 3-4 s in calls of every kind at 101-106 s, when three nodes started on the same cores.
Two later runs of seed 47 lagged by 0.7 and 2 s and show nothing, so the goals still need a valid run on an idle machine. So do `three-regions.yaml` and `region-blackout.yaml` beside a build without tickets.
The relayed calls do not freeze because each has replaced its lost path before the next relay fails. So this size does not test the queue of calls that lose both relays at once.

| Other measurement | Result |
|---|---|
| Five production nodes of which three stop; then an expert changes interfaces, UDP is blocked at either end, or a relay stream is reset | No gap of 1 s in any of six calls. Before, all froze until the majority returned. This includes the gain of allocations without a lease |
| Three hours without nodes in virtual time; every 10 minutes all relays restart and an address changes | Each of 18 faults heals within 4.5 s, of which 2.8 s is a new relay's wait for its share |
| Twenty real minutes without nodes, with expired tokens; every minute all relays restart. Two relayed calls of production processes, on a busy machine | All 40 faults heal; the longest gap is 4.1 s |
| The regional flap in virtual time, 89 affected calls, two seeds: mean excess freeze without and with tickets | 0.011 and 0.015 s; 0.009 and 0.016 s. No ticket path |
| `regional-flap.yaml --scale 0.01 --admission-per-s 2000`, real time, valid | No ticket path. 80 of 81 calls froze for at most 0.14 s. One on a satellite link froze for 1.8 s although its standby carried packets; that was not traced |
| CPU of a whole run of `three-regions.yaml --scale 0.15`, without and with tickets | 196 s; 189 s |

## Failures and wrong guesses

- **A lost relay path could be noticed by its idle probes.** That took 12 s. With 3 admissions a second, 4 of 82 relayed calls still lacked their second path when the next relay failed, and froze for up to 4.2 s.
  A path whose routes all owe a report for 2 s now counts as lost.
- **One relay is enough to ask.** Those four calls queued at the same relay, one a second, while another had budget. The expert now asks a second one after three round trips, and withdraws the loser.
- **Half a second of silence is a good start for the meeting.** A direct call then froze for 1.1-1.3 s at each new address, and two changes missed the goal of 2.2 s. A peer that has no node now starts after 0.1 s and a round trip. With
  a node it still waits, so that ordinary jitter opens no sockets.
- **A registration needs a refresh only once a second.** When the second peer changed its address just after the first, the relay sent to the old one, and the call froze for 3.5 s. The refresh now starts at 0.3 s.
- **A flap opens no path by construction.** The simulation opened two without a registry: the outage itself counted as time spent on a relay, so a direct call asked for a second relay path when its link returned.
- **A withheld share costs every class alike.** In `region-blackout.yaml` at full size the leader had 300 admissions a second, so joins had 30 instead of 40, against a demand of up to 50, and waited 7.7 s at p99. Joins now keep a
  tenth of the whole budget. That this is the cause follows from the queue's growth; the run has not been repeated.
- **The planner needs no knowledge of ticket paths.** In 2 of 1,500 seeds a call without standbys stayed on its ticket path for good, because it asked for no granted one.
- The simulated talker drew its sentences from the links' random source, so the rendezvous's packets changed what was said, and a test of late speech met a long pause. It has its own source now.

## The restart share

[Shares that expire](#shares-that-expire) have replaced this rule.

Tickets first named a relay's whole share, which a relay that restarts without a node spends. So the share of a stopped relay had to be withheld in full, and old tickets named too much after the fleet had grown.
They now name at most a hundredth of the budget. The figures are for 400/s, from unit tests and arithmetic.

| Case | Whole share | Restart share |
|---|---|---|
| The leader's budget after 30 relays were stopped and then replaced under new IDs | 40/s, and no ticket paths | 280/s |
| The same after 25 of 30 were retired | 100/s | 300/s |
| A restarted relay with old tickets, after the fleet has grown from 3 to 30 | Spends 100/s of a share of 12 | 4/s |
| Ticket paths of `signaling-outage.yaml` at full size | 252/s | 228/s |
| Ticket paths after all 30 relays have restarted without a node | 360/s | 120/s |

Releasing a stopped relay's whole share would cost nothing, but lets that relay exceed the budget after a restart. The division of the budget also missed relays that were cut off at different times: their shares summed to 408 instead of 360.

## Shares that expire

The restart share left four open bugs: crashed relays kept their shares for 12 hours, one ticket could recall whole shares, a leader spent the share of a relay that it had never heard, and old tickets
named too much beyond 90 relays. Whatever a cut-off relay may spend after a given silence, the leader loses for a dead one, so the only choice is that curve.

| Option | Leader's budget an hour after 30 relays are replaced under new IDs; after three such rollouts | Ticket paths of 30 relays after 1 min; 1 h without nodes | Verdict |
|---|---|---|---|
| The restart share | 40/s after crashes, 280/s after stops; 40/s | 360/s; 360/s | Replaced |
| Relays own half of the budget | 220/s; 200/s | 180/s; 180/s | Three relays at 4/s would own nothing, and a short outage needs the whole budget most |
| The share falls to a hundredth of the budget | 280/s; 40/s | 360/s; 120/s | Still wrong beyond 90 relays, dead ones included |
| **It halves every 2 minutes, down to 1/s** | 370/s; 310/s | 360/s; 30/s | Chosen. The case of a graceful stop is deleted, and tickets name a share that no growth or new rate outdates |

These figures are arithmetic, and unit tests confirm the last row. The cost is the long outage: after six minutes without a node, each relay opens one path a second. A new address needs none.

- Only a shard leader renews a share. Any node would be wrong: a relay and a minority of nodes in an isolated region would renew it for ever, while the leader let it expire.
- Shard leaders forward the reports' ages with their endorsements. They forward only what they have heard themselves, since each hop would make a report younger by its delay.
- A loan now excludes one admission for each waiting call. One ticket keeps 1 of a share of 100, where it kept all. A call that stalls later no longer finds the share already recalled, and waits its own 2.8 s.

## What stands in the way

- For its first two minutes, a crashed relay's share is lost to the leader, because nothing distinguishes it from a relay that is cut off and spending.
- A relay that hears only a shard leader which cannot reach the admission leader is unknown to that leader. Closing this needs the shares in a replicated record.
- With 30% of the relays dead and a tenth restarted, 228 of 400 admissions a second remain for ticket paths. The scenario's 660 calls that lose both relays at once would then need over 2 s of admission, not 1.7 s. This is arithmetic; no run had more than three relays.
- A direct path keeps the two STUN servers of its grant. If both are dead, a new address needs a ticket path although a direct route exists.
- A ticket path does not leave a draining relay, and it ends with the drain's timeout.
