# Bug 38: speech was discarded after a join or restart

**Found by** an independent model tester.

**How it showed.** A speaker restarted during an outage of a satellite link. 8 s of speech never arrived, and the listener
was not told. Every join lost about 0.5 to 2.5 s.

**Cause.** Three places discarded it: the engine before admission, the first grant, which counted as a restart of the
listener, and the data plane until a route worked.

**Fix.** Speech is kept from the admission on, and from the instance's start if the call has worked before. It waits for the
listener's features. A listener that has seen the speaker restart counts the packets from number 0, so it also reports those
that expired before the first record.

**Cost.** A slow join or rejoin now begins with a backlog, and so with `audio_late`.

**Test.** `TestSpeechOfARestartedSpeakerWaitsForItsRejoin` and `TestSpeechThatExpiresBeforeARejoinIsReported` in
`internal/harness/simulation`.

**Regression.** An independent model tester found that a returning listener was played the 15 s that a restarted speaker had said alone. Only a grant discarded
speech, and the speaker had none yet. The registration of the listener's new instance now does that too.
`TestReturningListenerDoesNotHearWhatARestartedSpeakerSaidAlone` shows it. A speaker that reaches no node until after the listener's return cannot tell when that was, and still sends all.
