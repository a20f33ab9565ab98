# Bug 44: a dead microphone was not reported during a stall

**Found by** an independent model tester.

**How it showed.** The camera had failed, the users continued by voice, and a microphone stopped. Neither peer said so.

**Cause.** Any stall reset the timeout of the other peer's audio, and `audio_stalled` could only be the reason of a healthy
or paused status.

**Fix.** A stall resets that timeout only while no packets arrive. `AudioReason` can now be `audio_stalled`, under any
status, and the call page shows it.

**Cost.** An application that switches on the audio reason sees a third value.

**Test.** `TestDeadMicrophoneIsReportedBesideADeadCamera` in `internal/harness/simulation`.
