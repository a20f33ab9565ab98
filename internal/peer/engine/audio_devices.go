package engine

import "time"

// speakerState holds whether each user's speaker fails to play what arrives.
type speakerState struct {
	isLocalStalled, isRemoteStalled bool
}

// ExpectAudio states that the application has a microphone, so that one which never supplies audio is reported.
func (e *Engine) ExpectAudio(now time.Duration) { e.localAudio.RecordSource(now) }

// SetSpeakerStalled states whether the local speaker fails to play. While it does and the other peer has audio,
// both peers report SPEAKER_STALLED.
func (e *Engine) SetSpeakerStalled(isStalled bool) {
	if isStalled != e.speakers.isLocalStalled {
		e.speakers.isLocalStalled = isStalled
		e.control.RequestHeartbeat()
	}
}

// GetMinRoundTrip returns the least recent round trip to the other peer, or 0 if none is known.
func (e *Engine) GetMinRoundTrip() time.Duration { return e.control.GetMinRoundTrip() }

func (e *Engine) isLocalSpeakerStalled() bool {
	return e.speakers.isLocalStalled && e.remoteAudio.HasSource()
}

func (e *Engine) describeSpeakerFault() string {
	if e.isLocalSpeakerStalled() {
		return "the local speaker plays no audio"
	}
	return "the other peer's speaker plays no audio"
}
