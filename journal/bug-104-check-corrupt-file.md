# Bug 104: `check` passes a published file with the wrong digest

**Found by** an independent model tester, at bfc521f.

**How it showed.** An edited history in which no peer reported the completion of a corrupt file passed.

**Cause.** The checker compared digests only at a peer's `completed` report.

**Fix.** It compares every received digest that the history has.

**Cost.** None.

**Tests.** `TestTransferEnds`, case "corrupt, and completed only in the registry".
