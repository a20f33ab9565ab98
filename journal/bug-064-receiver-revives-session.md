# Bug 64: a late webhook revives an ended session

**Found by** an independent model tester, at bfc521f.

**How it showed.** The example receiver got `transfer.offered` after the session had ended and been deleted. Its new token created the
session again, and a token from before the end then uploaded a file.

**Cause.** The example expected the token request to fail, but that never reads the registry. The registry kept nothing of a deleted
session, so any token could join its successor.

**Fix.** The example reads the session before it joins. The registry keeps a tombstone; see [bug 65](bug-065-old-tokens.md).

**Failed attempt.** The first fix never connected to a deleted session. A second model tester showed that a receiver that had crashed at 100% then never published
its verified file. An interrupted receiver now always connects (`TestInterruptedReceiverStillConnectsAfterItsSessionIsDeleted`).

**Cost.** One more API request for each connection.

**Tests.** `TestLateOfferDoesNotCreateADeletedSession`.

**A receiver that never joined.** That exception also covered a store that had reached no node, and an independent model tester saw it create the deleted session again. It now
applies only to a store with a partial file or the record of a publication (`TestInterruptedReceiverWithoutAFileDoesNotCreateADeletedSession`).
