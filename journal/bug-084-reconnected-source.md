# A sender never reopened a source whose disk was reconnected

**Found by** an independent model tester.

**Symptom.** The transfer stayed in `storage_backpressure` although the path was readable again.

**Cause.** Every retry read the descriptor of the disconnected disk.

**Fix.** A failed read closes the source. That alone would fail the transfer at once, because the path is absent while the disk is
unmounted. So until the next successful read, a missing source is retried like an unreadable one.

The other files of a batch have no failed read, and an independent model tester saw them fail at once. So the Go driver also remembers the
device of each source's directory, and waits if the nearest existing parent is on another (`TestSourceOnAnUnmountedDiskIsAwaited`).

One of the two reproductions still failed, because it mounted the second disk outside the sender's mount namespace. It passes once the disk
is also mounted there, and that copy still fails at bfc521f.

**Cost.** A source that is really deleted after a failed read fails only at the disk timeout, not at once. Each offer and each opening takes a `stat` of the source's directory; that was not measured.

**Test.** `TestSourceIsReopenedAfterItsDiskIsReconnected`.
