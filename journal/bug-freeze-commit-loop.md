# One report made a leader commit 50 times a second

An independent model tester saw it once, 30 s after a report with the largest `frozen_ms`.

**Cause.** The committed duration is clamped and the leader's own was not, so the estimate always seemed outdated. Reports that alternate between two durations caused a commit each, too.

**Fix.** Both are clamped, and a session commits at most one open estimate a second after a burst of ten. Real freezes need far fewer, so this costs nothing.

**Test.** `TestPictureReportsCauseFewCommits`.
