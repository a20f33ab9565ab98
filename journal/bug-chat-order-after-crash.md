# Chat was out of order after a crash

**Found by** an independent model tester.

**How it showed.** The expert's browser was killed while a slow disk had yet to store steps 2 and 3, and the technician wrote step 4 before it returned.
The expert then read 1, 4, 2, 3 for good.

**Cause.** The SDK had handed over 2 and 3, so its queue continued with 4. The sender's copies of 2 and 3 followed, and the receiver ordered by arrival.

**Fix.** A message's ID names the last earlier message without a receipt. The receiver drops a message whose predecessor it lacks, and the sender
repeats both in the new epoch. A predecessor that was confirmed meanwhile, possibly by another device, is announced instead of repeated.
Sorting by a sequence number was rejected, because step 4 would still be shown first.

**Cost.** Up to 37 bytes for each message, and a short message for such an announcement. An earlier release's page takes the ID as opaque and names no predecessor, so a call with one works, without this protection.

**Test.** `web/test/browser/chat-order.test.ts`.
