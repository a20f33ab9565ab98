# A replaced tab overwrote the chat

**Found by** an independent model tester.

**Symptom.** A tab was blocked while a second one took the call and received messages. When the first ran again, the delivered messages
vanished from storage.

**Cause.** It handled one late message, and wrote its own, older log over the whole record.

**Fix.** Each write merges the tab's entries with the stored ones, in one IndexedDB transaction. "Delivered" wins over "pending".
Each entry has its time, because the first merge took an outdated copy without a common message for the newer one.

**Cost.** One more read for each message.

**Test.** "a replaced tab that handles a late message keeps the messages of its successor" in `web/test/browser/durability.test.ts`.
