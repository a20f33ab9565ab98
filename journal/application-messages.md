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

## Receipts

Killing a receiver with a slow callback lost 63 of 155 reliable messages, because the sender released each one when its
datagram was acknowledged. For the same reason, one record with a sequence number that was one too high stopped the stream
for good: the receiver waited for a fragment that the sender had released. Both are now decided end to end. A receipt
states what is in order and what the application has consumed, and it replaces the flow control above between new peers.

| Option | Result |
|---|---|
| A checksum in each record | Not enough, since a wrong acknowledgement or packet number loses a record too. It was added later: with receipts alone no stream stopped in 1,019 runs with one wrong datagram, but 189 delivered a damaged or misordered message, or dropped one. With it, none of 1,330 did |
| Reset both ends at a rejoin | Not enough: the session stays healthy, so no rejoin happens |
| Resend when a receipt contradicts an acknowledgement | Rejected on paper. The acknowledgement precedes the receipt for every normal message |
| Resend after 2 s without a receipt | Chosen. The first resent fragment makes the receiver drop the later ones, because the misnumbered copy would otherwise be delivered in place of a real message |

The fuzzer then found, within a second, that an extra record far ahead leaves no gap and so outlived every repair. A new
epoch now drops the fragments that wait, and the sender repeats what has no receipt.

File segments had the same two faults. A wrong index failed the transfer on the chunk's digest, and a wrong
acknowledgement left both peers waiting with the reason `registry_unavailable`. The receiver now discards such a chunk,
and a sender that has had nothing to send for 3 s asks for an inventory.

## Delay

`BenchmarkMessageDelay` in `test/acceptance` sends 20 messages a second of each kind beside video and a file, with 0.2%
loss. The table gives the p95 above the one-way delay in ms, in the file's direction, on a busy 32-core machine. The
target is 60. In the other direction it is 7 to 12.

| Uplink | First data plane, reliable and latest | Three later runs, reliable | The same, latest |
|---|---|---|---|
| 3 Mbit/s, 50 ms | 78, 71 | 41, 47, 45 | 41, 48, 45 |
| 800 kbit/s, 50 ms | 99, 99 | 63, 64, 71 | 63, 72, 71 |
| 3 Mbit/s, 600 ms | 76, 62 | 173, 42, 46 | 49, 43, 51 |

Two likely causes, not confirmed: the excess is the queue that the file keeps at the bottleneck, and the 173 is reliable
messages waiting a round trip behind a lost one.
