# Delayed reports made a dead call healthy

An independent model tester found it in two ways. A node that held both sockets of a call was paused for 22 s, while the peers went offline.
Or the link between two nodes dropped packets for 16 s. Afterwards a `degraded` session read `healthy` for 5 s, with a `session.recovered` webhook.

**Cause.** A report had no send time. The gateway dated it by its arrival, and the leader dated the gateway's message by its arrival.

**Fix.** Each hop states the send time on the clock of the next hop, and the lease counts from then.

- A pong has the socket's clock. The peer keeps its offset within the bounds that the ping and the pong give, so a slow pong changes nothing,
  and a suspended peer is corrected by one pong.
- A gateway keeps such an offset for each leader. Both clocks start at the wall time and never step, so the offset is usually 0. The leader sends its
  readings only for a message that appears over 0.5 s early or late, so a working cluster has no further messages.
- A gateway notices its own pause, and adds it to the forwards in its batches and to the undated reports of released peers.
- A report or renewal that a later one has overtaken changes nothing.

**Rejected.** The least of arrival minus send time needs no answer, but takes a delayed first message for fresh, and takes every report for stale
after a suspension has stopped the sender's clock. Wall time voids all leases at a clock step.

**Cost.** About 4 bytes a report and a pong, and 17 a message between nodes. A node whose input is over 3 s late now lets leases lapse.
A report of a released peer that its own link delays still counts from its arrival.

**Tests.** `TestDelayedReportsDoNotMakeADegradedSessionHealthy`, `TestOvertakenReportDoesNotReplaceANewerOne`,
`TestLeasesDoNotDependOnTheOffsetOfTheLeaderClock` and `TestReportIsDatedByTheSocketClock`.

**The report in a hello.** The peer dates it from the answer to its upgrade request, but the socket's clock began only when the gateway got to the socket. A pause or a backlog
between the two made an old report fresh. The clock now starts at the answer; `TestReportInTheHelloOfALateSocketIsNotFresh` shows it.
