# `--check` accepted settings that a start refused

**Found by** an independent model tester.

**Symptom.** A low `min-port`, an unusable `advertise` address, or one key as both `admin-key` and `read-only-key` passed the check.

**Cause.** The relay's and the admin listener's own validation ran only when they started.

**Fix.** Loading the configuration calls both. Host names are still resolved only by a start.

**Cost.** A script that ran `--check` on such settings now fails. The validation runs twice at a start.

**Test.** `TestCheckRefusesWhatAStartRefuses`.
