# receive reported a file that its directory never had

**Found by** an independent model tester.

**Symptom.** With a new output directory, `receive` printed "received" for an earlier file and exited 0.

**Cause.** It reported the registry's `completed` without regard to the store that held the file.

**Fix.** The state lists only the files of its own store as published. `receive` reports any other completed file as failed,
unless its directory has that content under that path. It sees only the newest 8 KiB of records.

**Cost.** `receive` reads and hashes the file at the path of each reported completion that its store does not list. That time was not measured.

**Test.** `TestReceiveClaimsNoFileOfAnotherDirectory`.
