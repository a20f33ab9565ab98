# An operator's large read delayed other calls

**Found by** an independent model tester.

**Symptom.** Over a link of 50 Mbit/s, a backup of 44 MiB or repeated reads of a large session delayed saves by up to 14 s, and working
calls were shown as `recovering`.

**Cause.** The result was one message on the connection that carries the peers' messages and health reports. Each repetition of the call
queued another copy.

**Fix.** Results from 64 KiB take a connection of their own, and backups another. The leader ignores repetitions for the time that the
result needs at 2 MiB/s.

**Cost.** Up to two more connections between two nodes. A large result that is lost is repeated later, so its request may fail.

**Test.** `TestLargeResultIsSentOnceAndApartFromThePeersMessages`.
