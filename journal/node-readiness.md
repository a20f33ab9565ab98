# A node that cannot do its work must say so

A node whose clock was 2 h ahead took every new token for older than the retention, refused new calls on its shards, and stayed
ready. A node with a full disk stayed ready too, while its replicas added no redundancy.

## Clocks

| Option | Result |
|---|---|
| The gateway sends the token's age in place of its time | Rejected. It moves the fault to the gateway's clock, and that node also issues tokens and checks their expiry |
| Only report the node as not ready | Rejected. Load balancers are told to ignore readiness, so peers would still reach it |
| Compare clocks in the announcements. A node that a majority contradicts uses their time, hands over its shards, and is not ready | Chosen |

The majority must agree among itself. With a plain median, two of three nodes that are 1 and 2 h ahead would pull the correct one
an hour ahead. A difference must last 500 ms, because a node that resumes after a pause first reads old announcements, all of which
agree that its clock is ahead. The tolerance is 10 s: an overloaded mesh can delay announcements by seconds, and a smaller error harms nothing.
The node still hands over its shards, because webhook signatures and log lines use its own clock.

## Disks

The existing measure of a slow disk rises and falls within a second, so it would make readiness flap. One write that is 2 s old
does not. An idle node writes nothing and would not notice a full disk for hours, so it also checks the free space each second.
