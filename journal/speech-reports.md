# Order and reports of speech

**Problem.** The [independent check](independent-check-speech-and-outcomes.md) saw speech that was 2 to 6 s old without `audio_late`,
an `AudioDelay` of 1 s after a long backlog, and first packets of an instance that were lost without a report.

| Cause | Change | Evidence |
|---|---|---|
| The delay was that of the newest packet above 1 s, and the last packet of a burst is the least late | The peak of the last second | A listener paused for 4 s was told 1 s, and is now told 4 s within 0.5 s |
| The audio reason was published once a second, and `audio_late` lasts 1 s after a burst | It is published like other reasons, within 400 ms | Read in the code; not measured alone |
| The wait for a slow Go callback did not count | The driver reports it | `TestListenerIsToldOfTheDelayOfItsOwnCallback` fails without it |
| Until a restarted listener announced its features, packets left without numbers or were discarded | They wait for the announcement | `TestSpeechWaitsForTheFeaturesOfARestartedListener` fails without it. The simulation also requires order from a speaker that has not restarted |
| Packets of an earlier release were delivered as they arrived | An overtaken one is dropped and counted | A unit test |

Keeping audio from before the first working route was not built: every call would begin with a backlog as long as its setup.

`SendAudio` dated the burst of a paused speaker as new, because its first packet cannot be told from one after silence.

| Option | Result |
|---|---|
| Assume a backlog if the session's own timer was late | Not built. It misses a blocked capture goroutine, and invents a delay if the device dropped the audio |
| **Hold the packets after a gap until the burst ends** | Chosen. Dates are exact for a whole or a partial backlog. The first packet after silence waits for half its duration |

**Left.** Loss from an earlier release cannot be told from silence either.
