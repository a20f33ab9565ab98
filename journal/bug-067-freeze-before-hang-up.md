# Freezes were lost at the end of a session

Two independent model testers found it. A freeze had no record if the technician hung up within 0.5 s after it. And if the expert reached no node during
several freezes and the hang-up, only the last was recorded, although it reconnected a second later.

**Cause.** The expert stopped at the session's end with freezes in its queue. Their request had the epoch of before, or had not been sent yet.

**Fix.** An expert that has unreported freezes stays connected after the end, as one that owes a file's confirmation does, and sends them under the final epoch. The first trigger already had a record
by the time of this fix: the expert's report keeps a freeze open until its record is sent, so the leader estimates it at the end.

**Cost.** `Done` follows one request later at such an expert. An instance that starts only after the end cannot register, so the freezes of its store are still lost.

**Test.** The two hang-ups of `TestFreezeIsRecordedOnceWhateverFollowsIt`.

## Wrong records at a session's end (open)

Both were leads of independent model testers, and repeat on virtual time. Their causes are not traced.

| Trigger | Effect | Idea, not tried | Test |
|---|---|---|---|
| The technician leaves without signaling, which returns after 15 s | The expert shows `peer_absent`, but the 15 s are recorded as a `field_offline` freeze | Date the leave, and end freezes at that date | `TestLeavingWithoutSignalingRecordsNoFreeze` |
| The expert closes its program, and the technician leaves a minute later | No absence and no freeze is recorded, although over 15 s without the expert's program is an absence | Record the open absence when the session ends | `TestAbsenceThatLastsUntilTheEndIsRecorded` |
