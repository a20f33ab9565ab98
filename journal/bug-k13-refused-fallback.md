# K13: a refused relay fallback blocks the rejoin

**Found by** a model that followed a lead for the rejoin of 18.5 s beside an unreachable relay. Whether this caused that rejoin is not known.

**How it showed.** In the simulation, all relays are full, the direct route fails for 10 s, and both peers get addresses that only a new path can use.
The call is not healthy 2 minutes later. It has not been shown on real processes, whose transports usually follow a new address on the old path.

**Cause.** The ladder advances only when a step is granted. The refused fallback stays outstanding, so the rejoin, which is granted without a relay, is never requested.

**Failed attempt.** Replacing the refused fallback by a rejoin healed that call in 4.2 s. But each rejoin grows the shared backoff, during which no fallback is outstanding.
A call that needs a relay then recovered 2 to 41 s after one had capacity, instead of 1 to 3.3 s. That is the likelier case, so the change was undone.

**Fix.** While the step is overdue and refused, the expert replaces a *spare* direct path at the pace of the backoff. That changes no epoch, so the fallback stays outstanding.
The call above heals in 4.2 s, and one that needs a relay still within 3.2 s of its capacity.

Two more faults showed on the way:

- Completing an attempt on a spare direct path dropped that path, since a direct session keeps only its preferred one. The expert now puts it in use first.
- A request that had been refused once was not repeated on a new socket, although its retry-after had passed and its repetition was lost with the old socket. That cost 5 s.

**Cost.** Two commits for each new path, at most every 16 s once the backoff is full. A later step of the same outage meets that backoff.

**Tests.** `TestRefusedRelayFallbackDoesNotBlockTheRejoin` and `TestNewDirectPathsAreTriedForAsLongAsEveryRelayIsFull`.
`TestRefusedRelayFallbackIsGrantedSoonAfterARelayHasCapacity` guards the other case, now at five lengths of the outage.
