# A device with several legs

## Problem

A call's topology was fixed, so whoever might need a third person gave up end-to-end encryption from the start. An SFU's death needed a registry majority and one
admission for each leg: a gap of 0.79 s on a cellular link and 1.7 s on a satellite, and by calculation 12.5 s for the 5,000 legs of a zone.

## Decisions

**The token names the leg to the SFU, also while the call is direct.** The first plan kept today's direct session as the first leg, and added SFU legs for a third person.
That is cheaper for two, but the technician's token and stored choices then belong to a session that ends when the first expert leaves, and a later pair needs a new direct
session anyway. With the SFU's leg as the primary one, joins, leaves, removals, webhooks, uploads and deployed clients stay as they were. The price: a direct `auto` call has
five sessions instead of one, and its files go to the storage. So `direct` stays the default, and costs what it did.

**The device has the interface of one engine.** `call.Device` gives the paths, sockets and epochs of all legs one number space, so each driver changed one constructor.
A switch is a new epoch for the driver, whose fence then also separates the frames of two legs. A session without legs passes through one comparison.

**A secondary leg stores nothing, and copies the primary one's choices.** Writing each choice to three stores would need a rule for their disagreement. A new leg treats
all earlier time as muted and paused.

**A leg's ID proves who may open it.** It contains a digest of each device's primary session, which the gateway compares with the token. Tokens for each leg would need their
own renewal, and could outlive the application's. A check at the shard leader would come after the gateway has issued a tunnel key.

**Frames carry the number of the publisher's move.** Capture times cannot order two legs: an SFU dates a frame by an age bound, which is wrong by a one-way delay, and the two
pictures are 66 ms apart. A number in heartbeats can arrive after the keyframe. The age bound only orders a new instance, whose numbers start again.

**The publisher detects a failure by comparing its two SFUs.** Silence alone is usually its own link. It needs a packet of the standby at least 100 ms after the primary's last,
and 250 ms of silence; after a silence of both it waits 700 ms. Faster heartbeats on the standby were not needed.

**Messages go on one leg, with an ID, and the last 3 s are repeated after a switch from an SFU.** Sending everything on both would also give the standby the history, but a reloaded
page would get a lagging leg's copies again. Messages of a direct leg are never repeated; later ones wait for their receipts instead.

**The standby is in another region if possible.** A zone's failure is covered either way, and the longer route lasts only until the primary legs have rejoined.

## Results

| Gap of an expert | Before: rejoin, real processes | Virtual time, 70 seeds: median, worst | Target |
|---|---|---|---|
| SFU killed, cellular | 0.43-0.79 s | 0.41 s, 0.54 s | 0.7 s |
| SFU killed, geostationary | 1.5-1.7 s | 0.95 s, 1.21 s | 1.3 s |
| Two to three and back, cellular | Impossible | 0.19 s, 0.27 s | 0.4 s |
| The same, geostationary without loss | Impossible | 0.14 s, 0.15 s | 0.4 s |

Real processes on three cores of a busy machine (`BenchmarkGroupSFUKill` and `BenchmarkGroupSwitch`, three runs, 1.5 Mbit/s, 1% loss) gave 0.43-0.54 s and 0.90-1.00 s
for the kill, and at worst 0.22 s and 0.40 s for the switch. On the satellite, a loss alone can exceed that target.

## Failures and wrong guesses

- The return to the primary leg accepted 700 ms of silence, and the failover needed 250 ms. The technician switched 90 times in 130 ms. A viewer had the same loop through heartbeats. A failed leg now counts again only from its next packet.
- A refused keyframe left the engine's receiver intact, so a later delta frame could pass the age rule. After a quick return to a leg, its thumbnails continued from a reference that had gone to the other. Both need a keyframe now.
- A replacement SFU that connected before the failover got the engine's unconfirmed messages ahead of a confirmed one that its predecessor had lost. The device now withdraws them, and repeats all in order.
- The first benchmark showed 0.95 s and 1.6 s. With two SFUs, its second kill had hit an SFU that was both primary and standby. That explained only the first figure: on the satellite
  the new SFU's rejoin closed the routes whose overdue reports showed the failure, so the technician waited 1 s. The tests had missed it, because their registry was stopped and their expert spoke.
- Resetting the decoder at a switch was removed: the keyframe suffices, and a reset breaks a second track whose keyframe came first.

## What remains

- A new leg starts at the initial estimate, so the picture is small for a moment. The old leg's estimate of the same uplink could seed it.
- Timestamps jump to the new leg's clock, and a browser's playout drops what it holds. The device could convert them to one clock.
- The CPU of a phone's browser with three legs, each with its own peer connections and WebSocket, is unmeasured.
- An idle standby leg counts like an active one in an SFU's load.
- A viewer whose own route to the primary SFU fails does not use its standby, because the publisher sends on one leg.
- Scenarios have no topology `auto`, so only the package's tests check direct legs under faults.
