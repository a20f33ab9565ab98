# Format 3 commands applied differently from the released build

**Found by** a model developer who compared the registry with bfc521f. No release had the bug.

**How it showed.** A log that bfc521f wrote replayed to another state. Replicas of the two builds would have diverged during a rolling upgrade.

**Cause.** New rules for freezes, for a spare path beside a retired one, and for the path that carries a session were written while
format 3 was still unreleased, so they tested for format 3.

**Fix.** They belong to format 4. `freeze_format3.go` keeps the released rules, and a leader attaches an estimate to an attempt only in format 4.

**Cost.** Absences and approximate records start only when every node has been upgraded.

**Test.** `TestFormat3LogsReplayExactly`. Its 24 random logs were generated at bfc521f from the property test's commands, with added freeze reports,
estimates, confirmations, sweeps and rollbacks. Their freezes carry fields that bfc521f does not know, as those of a new peer do.
