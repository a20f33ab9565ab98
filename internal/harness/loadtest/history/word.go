package history

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Word is the speaker's role, the capture time of the word's last packet (ms), and when that was recorded or heard (ms).
type Word [3]int32

// GetSpeaker returns the role of the user who spoke the word.
func (w Word) GetSpeaker() wire.Role { return wire.Role(w[0]) }

// GetCaptureTime returns when the last packet of the word began.
func (w Word) GetCaptureTime() time.Duration { return time.Duration(w[1]) * time.Millisecond }

// GetDelay returns the time from the capture of a heard word to its playout.
func (w Word) GetDelay() time.Duration { return time.Duration(w[2]-w[1]) * time.Millisecond }

// RecordSpokenWord records a word of this instance's user. capturedAt is a reading of the recorder's clock.
func (i *Instance) RecordSpokenWord(capturedAt time.Duration) {
	i.updateSession(func(s *Session, stamp Stamp) {
		s.SpokenWords = append(s.SpokenWords, Word{int32(i.role), FloorMilliseconds(capturedAt), FloorMilliseconds(stamp.At)})
	})
}

// RecordHeardWord records a whole word of the other user, which the player plays at heardAt.
func (i *Instance) RecordHeardWord(capturedAt, heardAt time.Duration) {
	i.updateSession(func(s *Session, _ Stamp) {
		speaker := int32(i.role.Other())
		s.HeardWords = append(s.HeardWords, Word{speaker, FloorMilliseconds(capturedAt), FloorMilliseconds(heardAt)})
	})
}

// ListWords returns the words so far, with readings of the recorder's clock. The caller must not modify them.
func (r *Recorder) ListWords() (spoken, heard []Word) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.session.SpokenWords, r.session.HeardWords
}
