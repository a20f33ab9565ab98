# Bug 41: speech that was dropped before a mute was reported at the unmute

**Found by** an independent model tester.

**How it showed.** The last 0.7 s before a mute fell into an outage and exceeded a bound of 300 ms. `audio_dropped` came only
with the next speech.

**Cause.** The number of the sender's oldest packet travelled only in records with speech.

**Fix.** While the sender holds no packets, its heartbeats carry that number until the listener's status has passed it. A
first attempt sent an empty speech record instead. `TestOfflineChoicesHoldThroughEveryStep` refused it, since a muted peer
must send no speech record at all.

The new test also lost speech without any fault. The source's rate is a mean over 2 s, so it is almost 0 when speech begins,
and a route that was idle paced the speech at three times that. With a bound of 300 ms, the first syllable expired. That pace
now assumes a source of at least 12 kbit/s.

**Cost.** One new field in the heartbeat, which takes a few bytes while it is set and which an earlier release ignores. The higher pace can briefly exceed a very narrow link; that was not measured.

**Test.** `TestSpeechThatIsDroppedBeforeAMuteIsReportedAtOnce` in `internal/harness/simulation`.
