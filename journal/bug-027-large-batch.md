# A large batch on a narrow link kept a peer from signaling

Three independent model testers found it. With 1,000 to 2,000 unfinished files at 64 to 256 kbit/s, a peer that restarted, came back from an outage or
hung up never got its update. It stayed `joining`, or never learned of the end, and a repeated `send` gave up after 30 s.

**Cause.** An update was one message with the grant and every changed transfer. The pong waited behind it, so the peer replaced the socket after
at most 19 s, and the next socket began the same download.

**Fix.** The gateway sends the grant at once, and the records in pages under a window that follows the link's delay. Records go in order of
version, so one cursor tells any node where to continue, although records keep changing. The peer collects the pages and applies them as one update.
The end of a session is announced first, and its outcomes follow. `WaitForTransferEvents` waits for the first list, as its contract needs.

The same assumption was in three other places.

- A batch of offers (16 KiB) or a hello (32 KiB) had 0.3 s to cross the uplink. Their deadlines now include their size at 32 kbit/s.
- A bridge carries no message above 256 KiB. A page has 16 KiB, or one record.
- The sender asked about 64 transfers five times a second while the receiver was loading them, which left the list 2 of 8 kB/s.
  While no file progresses it now asks about four at a time, and the list gets 4 to 6 kB/s.

**Failed and rejected.** A window that could shrink to 4 KiB yielded to any other traffic. Shortening the queries only under the wait reason `registry_unavailable` missed a sender that still counted as stalled.
Applying each page at once would start files sooner, but
the engine decides outcomes on the premise that it has every record up to its version. A longer margin would have kept the grant behind the list.

**Cost.** A list above 8 KiB takes one more round trip for each doubling of the window, and moves at most 256 KiB a round trip. A peer's files wait until its
list is complete: about 90 s for 400 records of 1 kB at 64 kbit/s. A socket that dies during a list is noticed up to 4 s later. The fix needs a new peer and a new gateway.

**Tests.** `TestRestartedPeerRejoinsBeforeALargeBatchHasArrived`, `TestLargeBatchCrossesANarrowLinkOnOneSocket` and
`TestSessionEndDoesNotWaitBehindALargeBatch` in the simulation, and `TestPagesHaveEachRecordOnceThroughChangesAndNewSockets`.

## A distant leader

An independent model tester found that a first update of 2 MiB never arrived if it took over 500 ms from the leader to the gateway. The gateway repeated its attachment,
the copies emptied the peer's budget, and the leader closed the socket. Changes that a socket has already been sent are now repeated only while that budget is nearly unused, and
never close it. `TestRepeatedAttachmentNeitherCopiesALargeUpdateNorClosesItsSocket` shows it.
