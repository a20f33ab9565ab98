# Grants from the other peer

**Problem.** A peer adopted any higher epoch from a datagram. After a copy with epoch 2^40 it refused the registry's
grants for good, and its next report made the leader end the session as `registry_rolled_back`. The copy is worth keeping:
it saves the field peer the reconnection of its WebSocket after every outage.

| Option | Result |
|---|---|
| The registry signs grants | Not built. Each peer needs a key that the other lacks, and released peers would send unsigned copies anyway |
| A newer registry version takes the epoch back | Not built. The chunk store is fenced by the highest epoch on disk, so every later write would fail, also after a restart |
| **A copy names only the attempt; the registry catches up** | Chosen. No epoch goes back, and no format changes |

A copy must name the confirmed instances, closes no path, and leads by at most four epochs, plus one for each second
without a node. After 2 s without confirmation beside a responsive node, the peer begins a wait on the registry's last grant.
If the copy was true, the reply is `STALE` and brings the grant. If not, the registry's epoch rises until it has passed the copy.
A rejoin of a new instance applies at once, under the next unused epoch. Reports carry the confirmed epoch.

Reading the same path found three more lasting states. A probe's timestamp far ahead made all later heartbeats look old; a new
echo now proves a probe to be the newest. An announced intent with a huge sequence hid all later ones; each announcement
now replaces the last. A wrong `has_audio` gave `audio_stalled` for good.

`TestCallOutlivesOneCorruptDatagram` changes one value in one datagram, and requires the call to converge with no rejoin forced.

## The proof of an attempt

Completing an attempt had three exceptions, each derived from what the local peer had observed since. The grant's reason
now decides alone (`Grant.GetRequiredProof`). A stored field was rejected: it would repeat the reason, and be absent from
every grant of an earlier registry. The cost is one more wait when a stall turns out to be a slow link.

## One pong timeout

The channel's deadline had five cases. It is now two round trips and a margin of 300 ms that doubles with each step of
one backoff; flowing media adds steps. The shorter timeout for silent media is gone, and a transfer pings with each report
instead of shortening the timeout. In eleven scenarios on virtual time, no expectation changed its verdict. The largest
changes of a p99 excess freeze, old against new and one run each: `short-outages` 0.40 to 0.21 s, `one-way-outage`
0.30 to 0.39 s, `server-loss` 0.07 to 0.16 s.

In real time, the p99 save gap of `signaling-failure` over four seeds was 5.8 to 7.9 s, against 7.1 to 9.2 s at a457f88. Its
own seed gave 8.2 against 6.0 s, over four samples. One step less during a transfer gave 5.3 to 8.1 s, and was not kept.
