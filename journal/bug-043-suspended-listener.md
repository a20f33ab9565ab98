# Bug 43: old speech was not reported after a suspension

**Found by** an independent model tester.

**How it showed.** After SIGSTOP and SIGCONT of the listener, speech up to 5.9 s old often gave no `audio_late`.

**Cause.** Under an unchanged status, the audio reason was published once a second, and it lasts one second.

**Fix.** Commit 1f9b73e had already made a changed audio reason due like any other reason. The tester's reproduction passes
with it.

**Cost.** A change of the audio reason can be one more status event.

**Test.** `TestListenerIsToldTheDelayOfABacklogAfterItsProcessWasPaused` in `internal/harness/simulation`.
