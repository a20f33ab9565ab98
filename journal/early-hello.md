# Round trips before the first picture

## Problem

At 600 ms a browser's first picture took 4.3 s without loss. TCP, TLS, the WebSocket upgrade, the join, ICE and DTLS took
one round trip each, and the picture half of one.

## Options

| Option | Result |
|---|---|
| The description inside the hello | Not built. Behind a NAT, the expert's checks pass only after the field peer's first packet, which needs the grant |
| The first pictures through signaling | Not built. It would save two round trips, but nodes would carry and see video |
| The engine builds a hello for the upgrade request | Used in Go. A browser would dial only after loading the module: 0.27 s from the cache, and many seconds over a satellite |
| TypeScript builds it while the module loads | Chosen: 3.6-3.7 s without a lost packet, against a floor of 3.3. At 60 ms, 0.73-0.81 s |
| Opening IndexedDB in `connect()`, and creating the roaming connection only after the primary has connected | 0.67-0.77 s at 60 ms, four runs alternated with the row above |
| Encoding one discarded frame while connecting | No gain: 130-260 ms from DTLS to the picture, against 130-210 |
| A queued keyframe before the first route opens | Not kept. 83-260 ms against 130-350 in seven alternated runs, but that picture is about 250 ms older |

Only an instance's first dial has the hello. A node sends to the highest socket sequence, so an abandoned later dial would
have taken the messages of the socket in use. With the module delayed by 17 s, the call still started without a second
attempt; the expert showed `degraded` from 14 s after the join.

## Failures

- The repeated hello was forwarded, overtook the first update on a fast link, and fetched it twice: 18.7 kB against the
  acceptance test's limit of 16.
- The reply could be read before the hello was written, so the load test's history showed 2 of 150 sessions with an unanswered join.
- Two dials that waited for one name lookup tied. When the second won, the expert's description had gone to the first: 6.0
  instead of 4.7 s in 2 of 10 joins. A later dial now yields 50 ms to a pending first one.
- The benchmark showed no gain at first: 5.0-5.1 s in three trials. It seeded the loss by the round alone, so every trial of a
  round had the same losses, and in round 1 the first dial was delayed. With the case in the seed, the next two took 4.0 and 4.1 s.
