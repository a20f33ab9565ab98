# Files that belong to the call

## Problem

A file stopped when its expert closed the laptop, and a group call refused files. The [fenced log](object-store.md) could already hold one
receiver's chunks in a bucket. It lacked a receiver that outlives people, a way to find a file later, and a session that outlives its call.

Unless stated otherwise, figures are from `BenchmarkStored*` in `test/acceptance`: real processes, Go peers, a directory as the bucket, and three or four cores of a busy machine.

## Decisions

**A leg outlasts its participant.** The alternative was a second session for uploads, as the deleted example `headless` had. It needs another token and admission, and its
rate controller competes with the video's. Instead the registry records the departure and its webhooks at once, and ends the session after the last upload. A leave becomes
an intent of its own, because the ordinary one would overtake the offers that an offline device has queued. Only saved chunks postpone such a leg's expiry.

**The SFU keeps no state, and opens the bucket at a leg's first file.** The log's own `OpenSession` takes six requests and stores every change of the state. A picture would
have waited for the bucket after each move of a call, and a call without files would have paid for it. The registry already has the transfers, and the catalog the files.

**The fence has a rank.** The log orders instances by who opened it last. With a late opening, a paused SFU could have replaced its successor. Each fence therefore holds the call's version
at the assignment. The assignment's sequence was the first choice, but it goes back in a restore.

**Everyone is sent every file**, as an ordinary transfer, so deployed clients and `receive` need nothing. Its ID is the file's, masked with the device's store, so each SFU can offer the whole
catalog and the registry answers what it knows. Sending on request would spare a late joiner the large files, at the price of a new message and API.

**The signaling nodes serve HTTP.** Peers reach no port of an SFU over TLS, and an SFU has no token key. The call is looked up in the registry, because a session's ID can be chosen to look like a leg's.
The call's creation time is in each key, or a participant of a later call with the same ID could have read an earlier one's files.

**Most signaling nodes decide which storage is right.** A value in the registry would need a command to change it. Trusting any one node would let one wrong setting stop every SFU.
A signaling node never exits for its storage, since calls matter more.

**Two legs keep their rate controllers.** While a call of two is direct, files take the SFU's leg, and the two paths may have different bottlenecks. So the file's leg gets the
short queue of a route with media, and a limit that inverts the video's share in a single session.

## Results

The [guide](../docs/stored-files.md#measurements) has the current figures. The SFU's peak memory with 500 uploads in 50 calls, during an outage of the storage, was 3,602 MB at first.
A window that all legs share made it 2,273 MB, and handing each chunk to the bucket without a copy 1,280 MB.

Video beside a file on a call's other leg, in kbit/s (`TestFileOnAnotherLegLeavesTheVideoItsRate`'s method, virtual time, two seeds):

| Uplink | One session | Two independent legs | With `ShareUplink` |
|---|---|---|---|
| 300 kbit/s | 182–200 | 113–119 | 180–184 |
| 600 kbit/s | 375 | 258–342 | 372–373 |
| LEO satellite | 1,491–1,498 | 485–675 | 1,312–1,402 |

## Failures and wrong guesses

- An ended call refused a new SFU, so its last upload would not have survived a kill. A registry test found that.
- The checker found that a resumed SFU reported the chunks that it remembered, and not its successor's. Opening a file now checks the fence.
- Memory seemed bounded, because each receiver is. It was bounded for each leg only.
- The first attempt at 500 calls with one upload each starved on three cores before any byte moved.
- `ShareUplink` first seemed to make the video worse. Eight benchmarks had shared three cores.

## What remains

The first three items were later closed by [one rate plan](one-rate-plan.md) and the [prefetch](prefetch.md).

- `ShareUplink` limits the file only. At 2 Mbit/s and over GEO satellite the video takes more than its share, and the file gets 45–75% of its rate in one session.
  With real processes at 600 kbit/s the video got 259 of 363 kbit/s (one run), so the model is optimistic. The next step is one rate plan for both legs.
- After an SFU's kill in `scenarios/stored-uploads.yaml`, up to three sessions save nothing for 5.7 s, in virtual time and with real processes. The goal is 5 s.
- A photo is sent on only when it is stored. Offering it at once, and reading its chunks as they become durable, would remove the second transfer from the delay.
- The other participants see a file only when it is complete.
- A slow storage is in no scenario, and the load test has storage only on one machine. There is no metric of the storage.
- A signaling node with another storage keeps running, and notices it only while an SFU reports.
- Recording can add entries of another `kind` with `Catalog.MarkOpen` and `AddEntry`. Retention and deletion then cover them, and the SFU and the SDK skip them.
