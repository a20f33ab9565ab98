package analysis

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

// AnalyzeLegs returns a session between two people, or the legs of a group call by participant number.
// The terms of a viewer's leg run from the technician's camera to that viewer's screen.
func AnalyzeLegs(run *history.Run, recorded *history.Session) ([]*Session, error) {
	if len(recorded.ViewerLegs) == 0 {
		session, err := Analyze(run, recorded)
		return []*Session{session}, err
	}
	legs := make([]*Session, 1+len(recorded.ViewerLegs))
	for number, leg := range recorded.ListLegs() {
		legs[number] = &Session{Session: leg, Run: run, Legs: legs, Participant: number}
		if number > 0 {
			legs[number].Session = addTechnicianRecords(*leg, recorded, number)
		}
		if err := legs[number].deriveTerms(); err != nil {
			return nil, err
		}
	}
	legs[0].deriveTechnicianGaps()
	return legs, nil
}

// addTechnicianRecords adds what the metrics need of the technician to a copy of a viewer's leg.
func addTechnicianRecords(viewer history.Session, technician *history.Session, number int) *history.Session {
	viewer.CapturesMs, viewer.SpokenWords = technician.CapturesMs, slices.Concat(viewer.SpokenWords, technician.SpokenWords)
	addHeardWords := func(words []history.Word, speaker int, role wire.Role) {
		for _, word := range words {
			if word.GetParticipant() == speaker {
				word[0] = int32(role)
				viewer.HeardWords = append(slices.Clip(viewer.HeardWords), word)
			}
		}
	}
	addHeardWords(viewer.ParticipantWords, 0, wire.Role_FIELD)
	addHeardWords(technician.ParticipantWords, number, wire.Role_EXPERT)
	return &viewer
}

// deriveTechnicianGaps finds when no viewer had a fresh frame. The technician's deadlines follow the slowest viewer's route.
func (s *Session) deriveTechnicianGaps() {
	var enabled Times
	var frames []history.DecodedFrame
	slowest := s.Legs[1]
	for _, viewer := range s.Legs[1:] {
		enabled, frames = enabled.Union(viewer.Enabled), append(frames, viewer.FreshFrames...)
		if viewer.FindRoute(0).RTT > slowest.FindRoute(0).RTT {
			slowest = viewer
		}
	}
	slices.SortFunc(frames, func(a, b history.DecodedFrame) int { return cmp.Compare(a.GetDecodeTime(), b.GetDecodeTime()) })
	s.Gaps = listGapsBetween(frames, enabled)
	described := *s.Session
	described.Connections, s.Session = slowest.Connections, &described
}

// IsViewer reports whether the session has a screen of its own, and so is measured. Only a technician's leg has none.
func (s *Session) IsViewer() bool { return s.Legs == nil || s.Participant > 0 }

// ListMeasuredFiles returns the session's files or, in a group call, the technician's uploads.
func (s *Session) ListMeasuredFiles() []*File { return s.getDeviceRecords(wire.Role_FIELD).Files }

// IsSFU reports whether role is the SFU's end of a leg. Only the simulation records that end.
func (s *Session) IsSFU(role wire.Role) bool {
	return s.Legs != nil && (s.Participant == 0) != (role == wire.Role_FIELD)
}

// HasUnrecordedEnd reports whether the history lacks the requests and packets of the SFU.
func (s *Session) HasUnrecordedEnd() bool {
	return s.Legs != nil && !slices.ContainsFunc(s.Roles, s.IsSFU)
}

// getDeviceRecords returns the session that has the records of the user of role.
func (s *Session) getDeviceRecords(role wire.Role) *Session {
	if s.Legs != nil && role == wire.Role_FIELD {
		return s.Legs[0]
	}
	return s
}

// ListFreezes returns the gaps in which no frame at all was decoded. The product counts only those as freezes.
func (s *Session) ListFreezes() []Period { return listGapsBetween(s.Decodes, s.Enabled) }

// listGapsBetween returns the gaps of at least minStallLength between frames, which are ordered by decode time.
func listGapsBetween(frames []history.DecodedFrame, enabled Times) (gaps []Period) {
	for _, period := range enabled {
		gaps = append(gaps, (&Session{FreshFrames: frames}).ListGaps(period, minStallLength)...)
	}
	return gaps
}
