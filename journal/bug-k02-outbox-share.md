# K2: webhook events are dropped while the outbox is half empty

**Found by** an independent model tester, in the documented limits of bfc521f.

**How it showed.** With 16,384 undelivered events in a shard, every further transfer or freeze event of a session that had 4 KiB waiting was
dropped.

**Cause.** The outbox protected other sessions by refusing events early, since it could evict only its oldest.

**Fix.** Format 4 drops nothing until the outbox is full. It then evicts from the session that has the most.

**Cost.** A full outbox is scanned once for each sixteenth of the largest session. It still loses events, because refusing commits would let
a webhook outage stop calls.

**Tests.** `TestNoEventIsDroppedBeforeTheOutboxIsFull`. `TestOffersOfOneSessionEvictNoOtherEventAndStayWithinOneMessage` expected the other
session's event at the second last index, which held only because the failures at the end were dropped. It now requires that event at any
index, and the length limit.
