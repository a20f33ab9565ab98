# Servers that run but serve badly

## Problem

A relay that lost 30% of its packets kept reporting, stayed `up` and got new paths. Joins on it took up to 12.6 s. The only evidence was a count of relay fallbacks, which a call that merely
moves to its standby never causes.

## What counts as evidence

| Option | Verdict |
|---|---|
| Nodes probe the relays | Not built. It misses a fault between the relay and the Internet |
| Peers report each route's loss ratio | Built first, from the estimator. It omits probes, so a standby on a relay with 30% loss showed 0 to 22%. Its round trip forgot an added 400 ms after 15 s |
| **A peer sends on all its paths at once, and names the one that is worse** | A bad link harms all paths, and so names none. It costs about 30 probes a path, and only after a sign of a fault |

One-way delays are compared directly, since the offset of the peers' clocks is the same on every path. A constant excess of up to 500 ms is a detour, and only an increase counts below that.
No audit starts on a link that is narrow or has a queue.

## The verdict

Five sessions and a fifth of the users must complain within 10 s, at three times the share of the other servers of the region. So a few lying peers achieve nothing, and neither does a firewall at many sites, which
spoils all relays alike. At most half of the servers go, and only while the rest have capacity. A fifth of a relay's users who lie together can still take it out of use; that costs its calls one new path each.

A relay without users gives no evidence. A timer alone would send joins back to it while it is still bad, so two direct calls of each shard keep their standby there. Where every call is relayed there are none, and the timer
doubles with each relapse.

| Virtual time, 30 calls on three relays | Degraded after | Returns after |
|---|---|---|
| 30% loss | 4.5-4.7 s for each | 6.5 s |
| All packets lost | | 6.5 s |
| 400 ms added | | 17 s, because a route that has held packets is probed less |

With 30% loss, a queue of 400 ms, short outages or a flap on the links of exactly one relay's users, no relay was degraded.

`gray-failures.yaml` ran twice on three cores of a busy machine, at a byte scale of 0.01: seed 5 with the first design of the audit, and seed 77 with the final one, which was invalid by generator lag (p99 of 66 ms). Both met every goal. In the second, each
relay was degraded about 6 s after its fault began, and returned about 15 s after its end. Joins beside the lossy relay took at most 0.7 s, and the flap and the lossy sites degraded none. A join that dials the lossy node first still takes up to 3.5 s.

## Signaling nodes

While its media flows, a peer waits up to 19 s for a slow node, so that it adds no load. It therefore stayed on a lossy one. No new message is needed as evidence: a report carries the time of its sending, and one that says
`healthy` but is 200 ms later than the socket's best has waited for TCP. The gateways exchange their counts and apply the same rule within each region.

With the relays' limit of a fifth, 15% loss on every field link degraded a node of a small cluster by chance. Unlike an audit, a late report does not show whose fault it is. The limit for nodes is therefore 60%, more than
all field peers. A node that loses under about 17% of its packets stays in use, and so does the only node of a region.

Refusing new sockets would strand a peer that reaches no other node. So a degraded node only moves healthy peers, an eighth of them a second, and the others stop naming it.

## Wrong guesses

- **An overdue probe is a sign.** It is also what a queue on the peer's own link looks like. The probe must have been overtaken on the best route.
- **A path with few answers is dead.** A route that has held packets gets few probes, so a relay that had recovered kept collecting complaints.

## Relays that are late again and again

In a run with 40,000 sessions, saturated relays were declared dead and came back 1,770 times in the logs of twelve nodes. Half of those silences lasted 2 s or less, and nine in ten 4 s. Each retired and reinstated all paths of that relay.
The calls on them asked for replacements in the class of stalled calls, and the queue grew to 33,000.

- A relay that has once returned from a silence now gets 10 s instead of 1 s for the next 2 minutes. A stalled call whose field peer is present still loses its path after 1 s, so a real death delays only standbys.
- A working call replaces its retired path first among the standbys. At first it preceded joins, as did old calls that an outage had moved to their only relay. In the next run at that size, joins then took 7.7 s at p99 behind thousands of them.
- Among standbys, those of relayed calls come first, and a new relayed call gets its second path before other joins. [That was rejected](second-standby.md) for the time of joins in a burst, which rises by the share of relayed calls. But without it, a relay that
  fails within 25 s of the burst freezes calls.

The same run moved leaders in circles. A node that was 200 to 500 ms late lost its shards by election, and got them back 0.1 s later. A node now keeps a shard that returns within 20 s of its transfer for 5, 10 and then 20 s.
The queue itself cost the admission leader 5% of its CPU time, and the shard leaders' part 1-2%, so neither was changed.

## A third of the relays

With 30 relays, a tenth of the relayed calls have both paths among ten that fail at random. Of 10,000, the 930 beyond the 99th percentile need 2.3 s of the budget before any detection. Three paths would leave 3%, and need 0.5 s plus
detection and setup; only four get below 1%. So 1 s is out of reach at that size with two paths, unless the failed relays share a zone. With three relays no call loses both.
