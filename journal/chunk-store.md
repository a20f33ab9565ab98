# Chunk store

## Problem

A second instance of a receiver takes over while the first may be suspended between checking its authority and
writing. That write can complete hours later, even after the file was published. It must change nothing, and the
takeover must not wait for it.

## Fencing options

| Option | Late write | Takeover |
|---|---|---|
| Check the epoch, then write | Corrupts the file (reproduced by disabling the copy below) | Immediate |
| Lock around check and write | Harmless | Waits as long as the old process is suspended |
| Copy the file at every takeover | Harmless | Up to 2 GiB copied per restart, and twice the space |
| A file per instance, merged at the end | Harmless | Immediate, but every resumed file is copied once |
| Lock around check and write; copy only if the lock is held | Reaches an unlinked inode | Immediate after a crash; otherwise 100 ms and one copy |

The last is used. It adds two `flock` and two `lstat` calls to each 64 KiB chunk. Operations by path need no lock:
a takeover renames the instance's directory, so the old paths stop resolving. That rename is also the start counter
and its compare-and-swap, and it works on a full disk. Windows can refuse it while the old instance has a file open,
which makes `OpenSession` fail until that instance exits. The Windows and macOS code is compiled but has not been run.

## Durability

Chunk digests follow the data in the same file, so a batch costs one fsync and a transfer one descriptor. A separate
index would double both. No ordering is needed, because a chunk counts only if data and digest agree.

Publishing removes the digests, records the chosen name, renames without replacing, and syncs the directory. A name
record without a partial file proves publication, so a replay creates no second copy even if the user moved the first.

`BenchmarkReceiveFile`, ext4 on a busy VM, three runs: 316-335 MB/s for 256 MiB with a sync every 16 MiB, and
6.7-7.3 ms for a 64 KiB file, which takes six fsyncs.

## What went wrong

- The first version reused an existing `state.tmp`. An old instance's blocked write then reached the state that its
  successor had just saved, which could have undone a mute. The temporary file is now removed and created anew.
- Verifying before the `finalizing` commit is not enough, since an outage can put hours between that and the rename.
  `Publish` hashes the file again. The figures above include both passes.
- After a failed fsync, Linux can mark the pages clean, so a retry succeeds without writing. The retry now checks and
  rewrites the unsynced chunks first.

Removing any one of these three fixes, the copy, or the sync of the partial file's name, of the truncation or of the
output directory makes a test fail.

## Ended sessions

The store first kept two directories and a state file for every session, without limit. Deleting them as soon as the
session ends was rejected: the stored state is what makes a restarted application show `ended` while offline, and what
stops it from creating the session again with a new token once the registry has deleted the session (after 1 h by
default). An ended session now gets a marker file, and the end of any later session deletes those whose markers are
over 24 h old. For a session whose end this peer never learns, see [go-sdk.md](go-sdk.md).

## The simulated disk

`faultfs` writes through to real files and keeps undo records. Buffering writes in memory until a sync was the
alternative; it would need its own read path and would hide real locks and renames from the tests.

Its crash does not depend on real fsyncs. `SkipDeviceSync` omits them, for runs in which thousands of peers that would
each own a disk share one. It is off by default, because it removes the device's latency from every save.
