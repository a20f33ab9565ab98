# Go SDK: public types and file outcomes

## Public types

`client` aliased 36 internal types, so `go doc` showed no fields, callbacks received the engine's live pointers, and
load-test controls were public.

| Option | Result |
|---|---|
| Make `wire` and the engine's types public | No conversions, but generated messages and byte scaling become API |
| Plain types, converted over `internal/peer/native` | Chosen. `Store` and `Transport` need adapters |

`Timer`, `Socket`, `UDPSocket` and `UDPReceiver` are aliases of unnamed types in both packages. That makes them
identical, so `Clock`, `Dialer` and `Network` need no adapter and no call is added to a packet's way.

Callbacks shared one queue, and a slow one held back the status for 17 to 29 s. With separate queues the final status
can precede the last progress, so `send` and `receive` now wait for `Done`.

## A rejoin after 2,000 files

The registry sent every finished transfer to a new instance, and `send` relied on that to skip delivered files.

| Option | Result |
|---|---|
| Page the history after the join | The join is quick, but the bytes still grow, and `send` must wait for all of them |
| A list of delivered files in the sender's directory | A crash between the outcome and the list sends a duplicate, and so does a lost directory |
| Derive the transfer ID from the content, and offer it again | Chosen. The registry answers with the earlier outcome. The cost follows the files named, not the history |

The newest finished transfers are still sent, up to 8 KiB. Without them a restarted `receive` would have forgotten a
failure and exited 0. A failure older than that is reported only by the run that saw it.

`BenchmarkRejoinAfterTransfers` at 128 kbit/s, three runs: 1.2 to 1.3 s after 2,000 files and 0.7 s after one. The
difference is the time of those 8 KiB.

## A file that grows

A check at each read catches a large file, but a small one is read whole before it grows. `send` therefore also compares
size and modification time at completion, and hashes again if either differs, so that `touch` is no failure.

## exFAT on FUSE

It has neither `RENAME_NOREPLACE` nor hard links, so publishing was retried until the disk timeout. Reserving the name
with `O_EXCL` would exclude every program, but a crash would leave an empty file under the final name. The store checks
and renames under a lock on the directory instead. The store's tests pass on a real exfat-fuse mount, except the two that
create symbolic links.

## Abandoned partial files

Deleting by age alone is unsafe: a paused transfer keeps its file open, would write to an unlinked inode, and would then
leave a name record without a partial file, which means published. The store now holds a lock while a file is open, and
checks that the partial file exists before it writes the record. The second change also covers a user who deletes the
file.

Two first attempts failed. Requiring the lock made files unopenable on a full disk. Holding it until `Close` kept
directories undeletable on FUSE, and would have blocked a takeover on Windows.
