# A fenced store on a bucket

## Problem

A file must outlive the machine that receives it, so its chunks must be where any successor finds them. A bucket has no
rename, lock or append, on which the directory store's fence rests. It has conditional creation, and listings that show every completed write.

## Options

| Fence | Requests for a sync | Why not |
|---|---|---|
| A numbered log for each transfer; a successor appends a fence record, and the old writer collides | 1 PUT | Only fences the transfers that the successor has opened. Until then the old writer is acknowledged, which `Store.OpenSession` forbids |
| One numbered log for each session | 1 PUT | Serializes the 8 concurrent operations of a session at one round trip each. Deleting old entries frees their numbers for a paused writer |
| Data objects, committed in that log | 2 PUTs | The same deletion problem, at twice the price |
| Unique names, a check of the next fence after each write, and a list of inherited records at each takeover | 1 PUT, 1 HEAD | Chosen. A HEAD costs a twelfth of a PUT at Amazon's prices, and no write waits for another |

These were compared on paper; only the last was built. A first draft of it had no list of inherited records. A late write was then unacknowledged, but a third instance would have
found it. Removing that list fails the random test within its first seeds, as does removing the check after a write.

A removal that fails may arrive later and void chunks that were acknowledged since. So a transfer is not reopened until a removal has succeeded.

The final object cannot be fenced at all. With the directory's rule, `name (1).ext`, a paused publisher and its successor could pick two names, and neither could tell whose an
existing object is. The key therefore holds the transfer ID, and an existing object counts as one's own if its digest matches.

Opening a file reads no chunk. Verifying 2 GiB at each takeover would take far longer than the 5 s allowed. The cost is that damage of the right size fails the transfer instead of being sent again.

`minio-go` was chosen over `gocloud.dev/blob`, which brings the whole AWS SDK. Its `Core.PutObject` streams one request of a known size and digest, so a file needs no multipart upload and no buffer.

## Measurements

SeaweedFS 4.18 on loopback, with the cluster, both peers and the server on two shared cores.

- Concurrent creations of one key had one winner in every check. Its releases up to 4.16 had a race (seaweedfs issue 8800), so the check at the start uses concurrent writers.
- With eight writers that check took many seconds, and a receiver started only after the transfer had ended: a writer that finds the key locked sleeps for a second. Three writers take 2 s.
- Concatenating the chunks of a sync gave a receiver a peak of 119 MB, and sending them as they are 101 MB (one run each). The body cannot be rewound then, so the engine repeats a failed write instead of the library.
- A receiver saved about 300 Mbit/s.

## An independent reading

Another model found two bugs that the random test could not, because it never deletes an object. A lifecycle rule deletes a fence before that instance's records, so a reused
session ID reused their start count, and its successor lost acknowledged records. And a record did not name its file, so another file with the same transfer ID adopted it. Both have tests now.

## Left

A bucket identity that nodes compare, a directory as a bucket, a catalog, retention and deletion belong to the node that receives a call's files.
