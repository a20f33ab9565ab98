# A remote shutter, and marks on a sharp still

## The problem

A model that tried release cea17701 as a customer found that the technician's copy of a paused picture is a JPEG of at most 16 KiB, that a click on a photo
only zooms, and that the expert cannot take a photo. On a slow link, rivals fall back to jointly marked snapshots. The engine had to stay unchanged: its
module is 33 kB below its size limit.

## How marks reach everybody

Reliable messages do not outlast a restart of either peer or of an SFU, and an SFU replays only the topic `chat`. Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| A latest value for each mark | 256 bytes hold about 20 points, and a call has 256 topics |
| Receipts and resending, as the chat does | One receipt proves one receiver in a group, and a late joiner gets nothing from an author who has left |
| Replaying the topic in the SFU | Lost with the SFU, and absent from a direct leg |
| Only files | Each mark would wait for the registry and add a row to the list |
| Yjs or Automerge | Marks never change, so a set with tombstones is the whole model. A Go or Java application would need the library's binary format |
| **A two-phase set, with a digest of 16 buckets as a latest value** | Chosen |

The digest has 128 bytes, and the transport already repeats latest values to restarted peers and late joiners. One lost mark costs a sixteenth of the state. A peer is repaired once for each digest
that it publishes, so nothing queues for one who is offline. Experts answer before the technician: in the unit test, a late joiner costs one repeat of the mark, by the expert.
With 60% of the reliable messages lost and a peer that restarts empty, 2 to 5 peers converged on each of 20 seeds, and then sent nothing. A call without marks sends no message about them.

The cost is that any participant repeats any record, so the transport's sender cannot prove the author. Signatures would need keys that participants do not have.

## Other decisions

- **An image is named by its SHA-256.** An SFU gives each leg another transfer ID, and names repeat. A presentation also has the size, so that a receiver of 200 photos hashes one.
- **Marks go to the storage as JSON, and not as a marked image.** Four marks, one of them a circle, took 1.3 kB, where a second photo would take the uplink for as long as the first. The marked image is drawn at the download.
- **The viewer is not modal.** The earlier one was, but one that another user can open must not hide Mute, Pause or the status. It opens with the tool Move, so that a hand on the screen adds no mark.
- **A pause by either side blocks the shutter,** and one during the capture discards the photo. A technician who reads "paused" may point the phone anywhere.
- **The sender keeps a copy of what it has shown,** because the SDK deletes an outgoing file after its delivery. Copying every sent photo would double the storage of a batch.
- **The 16 KiB paused picture stays.** It needs no storage, arrives in one message, and is what a page of cea17701 understands. The earlier viewer and its zoom were removed.

## What screenshots changed

The first viewer opened on the technician's phone without saying why, so its title now names who shows the photo. "Turn off" beside "took a photo with your camera" read as turning off
the camera. The keyboard's ring appeared after typing a text with the mouse, and looked like a mark. In landscape, live video showed between the viewer and a notice.

## A test that video starved

With four runs at once on four shared cores, the group test failed 3 times in 20: the late joiner's viewer had no marks after 60 s. At a similar load, a photo of 4 kB took 20 to 30 s from the
capture to the expert, and no status stayed healthy. That is the probable cause; the failed runs did not record the page's state. Both tests now pause the video once the photo is taken, and print the page on a timeout.
