# Application messages

## Problem

Applications had no channel but files. A pointer sent as small files lagged 4 to 6 s, because each file needs three
registry commits and six fsyncs.

## Carrier

| Option | Why not |
|---|---|
| A reliable data channel | It ends with its path, so every recovery step would need its own replay, and it is a second congestion control |
| Signaling | Not encrypted end to end, and 20 pointer updates a second from 40,000 sessions would dominate the nodes |
| Records in the data plane | Chosen. They inherit fencing, routes and loss detection |

The first two were rejected by reasoning and not built. A record has at most 400 bytes, so it passes the smallest MTU
and can be resent on any route unchanged. The two kinds alternate, so a pointer waits for at most one reliable record.

## A peer's restart

| Option | Result |
|---|---|
| Drop what is unacknowledged | Everything typed while the other tab reloads is lost without notice |
| Store messages and positions at both ends | Exactly once across crashes, but an fsync at each end of every message |
| Send the unacknowledged ones to the new instance | Chosen. A message of the last round trip can reach both instances |

Latest values are state, so the new instance gets the last of each topic.

## A slow receiver

Withholding acknowledgements would have looked like loss and lowered the video bitrate. The receiver instead sends a
reserved latest value that holds the sender's reliable records. The sender's buffer then fills and refuses clearly.
