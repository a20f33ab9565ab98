# The drain of a stopping relay could be cancelled

An independent model tester ran `cluster drain --cancel` for a relay that had got SIGTERM. The command succeeded, and the relay took new calls and then exited under them.

**Cause.** The shutdown and the operator's drain shared one flag.

**Fix.** A stopping relay stays draining, and reports that it is stopping, so that the node refuses the cancellation with that reason.

**Cost.** None. **Test.** `TestDrainOfAStoppingRelayCannotBeCancelled`.
