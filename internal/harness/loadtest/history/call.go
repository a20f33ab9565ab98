package history

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// ListLegs returns s and its ViewerLegs. In a group call, an index is the number of the leg's participant.
func (s *Session) ListLegs() []*Session { return append([]*Session{s}, s.ViewerLegs...) }

// RecordParticipantWord is RecordHeardWord in a group call.
func (i *Instance) RecordParticipantWord(speaker scenario.Side, capturedAt, heardAt time.Duration) {
	i.updateSession(func(s *Session, _ Stamp) {
		word := Word{int32(speaker.GetNumber()), FloorMilliseconds(capturedAt), FloorMilliseconds(heardAt)}
		s.ParticipantWords = append(s.ParticipantWords, word)
	})
}

// GetParticipant returns the number of the speaker of one of Session.ParticipantWords.
func (w Word) GetParticipant() int { return int(w[0]) }

func (s *Session) validateLegs() (err error) {
	for number, leg := range s.ListLegs() {
		if leg == nil || number > 0 && len(leg.ViewerLegs) > 0 {
			return errors.New("a viewer's leg is null or has legs of its own")
		}
		for _, word := range leg.ParticipantWords {
			if word.GetParticipant() < 0 || word.GetParticipant() > len(s.ViewerLegs) {
				return errors.New("a word names a participant whom the call lacks")
			}
		}
		err = cmp.Or(err, leg.validate())
	}
	return err
}

// DescribeLegs returns the description, without what the registry says, of a session or of each leg of a group call.
func DescribeLegs(plan *scenario.Plan, connectivity *oracle.Oracle, session int, id string, labels Labels) []Description {
	if !plan.IsGroupCall(session) {
		return []Description{{ID: id, Labels: labels, Connections: connectivity.ListConnections(session)}}
	}
	descriptions := []Description{{ID: id, Labels: labels}}
	for _, side := range plan.ListSides(session)[1:] {
		viewer := Description{ID: fmt.Sprint(id, ".", side.GetNumber()), Labels: labels, Connections: connectivity.ListViewerConnections(session, side)}
		viewer.FaultClass = classifyFaults(plan, session, side)
		viewer.LinkType += " > " + plan.Links[plan.ListLinks(session, side)[0]].Name
		descriptions = append(descriptions, viewer)
	}
	return descriptions
}

// RecordGrant takes each grant that a device reports to its driver, and records a switch of legs.
func (i *Instance) RecordGrant(grant *wire.Grant) {
	if grant.Step == wire.Step_REJOIN && grant.Reason == wire.Reason_PATH_SWITCH {
		i.RecordEvent(LegSwitched)
	}
}
