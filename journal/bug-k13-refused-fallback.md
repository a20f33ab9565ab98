# K13: a refused relay fallback blocks the rejoin (open)

**Found by** a model that followed a lead for the rejoin of 18.5 s beside an unreachable relay. Whether this caused that rejoin is not known.

**How it showed.** In the simulation, all relays are full, the direct route fails for 10 s, and both peers get addresses that only a new path can use.
The call is not healthy 2 minutes later. It has not been shown on real processes, whose transports usually follow a new address on the old path.

**Cause.** The ladder advances only when a step is granted. The refused fallback stays outstanding, so the rejoin, which is granted without a relay, is never requested.

**Failed attempt.** Replacing the refused fallback by a rejoin healed that call in 4.2 s. But each rejoin grows the shared backoff, during which no fallback is outstanding.
A call that needs a relay then recovered 2 to 41 s after one had capacity, instead of 1 to 3.3 s. That is the likelier case, so the change was undone.
A fix must create direct paths while the fallback stays outstanding.

**Tests.** `TestRefusedRelayFallbackDoesNotBlockTheRejoin` is expected to fail. `TestRefusedRelayFallbackIsGrantedSoonAfterARelayHasCapacity` guards the other case.
