# Bug 13: an older or dead instance replaces the newer one

**Found by** independent model testers, at bfc521f.

**How it showed.** A device that had started without a network found one later, replaced the device that had taken the call, and failed its
transfer. So did the hello of a dead process that had waited in a paused node.

**Cause.** The registry ordered the instances of different stores by arrival.

**Fix.** After its first pong, a peer dates its start on the socket's clock. Format 4 stores that time, and refuses an instance of another
store that started over 1 s earlier. A hello without the date replaces no other store, so that of a dead process never does. If the current
instance has not dated its start yet, an older-looking one waits up to 3 s for it.

**Rejected.** An age in the hello needs no round trip, but a hello that waits looks new, so a dead process would even keep the live one out.
Checking whether the connection has closed fails behind a proxy, and for a device that has lost its link.

**Failed attempt.** A browser's monotonic clock stops during sleep, so the age first included every forward jump of the wall clock. Seed 125 of the
simulation then refused a new device after a clock step. A jump now counts only as far as the cluster's time confirms it. A browser whose slow clock is
corrected between its start and its first pong can still look older, and must be opened again.

**Cost.** One round trip for a takeover from another store, and one commit for each new instance. The older device must be opened again to
take the call, even if the newer one has closed. Peers of bfc521f are still ordered by arrival.

**Tests.** `TestLaterStartWinsInAnyOrderOfMessages`, `TestStartTimeOutlastsTheLeader`, `TestDelayedHelloOfADeadInstanceNeverWins`,
`TestDeviceThatFindsTheNetworkLateDoesNotReplaceALaterOne`.

**A lead that did not hold.** A model tester suspected that a replaced receiver without signaling keeps receiving and publishing files. The sender closes its paths, and
it cannot get `finalizing` from the registry. `TestReplacedReceiverWithoutSignalingPublishesNoFile` passed without a change. It can still publish a file that was
`finalizing` before the replacement, whose failure is unconfirmed for that reason.

**A start that has waited.** The delay of a message cannot be added to an unregistered instance's age, because a wrong estimate of the leader's clock looks the same and would refuse a newer device.
So an older device took over after a pause of the leader. The leader now discards such an age and asks for it again. It does that once for each instance, so that a lasting delay blocks no registration.
