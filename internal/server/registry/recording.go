package registry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// maxRecordingPeriodCount limits the starts of one call's recording.
const maxRecordingPeriodCount = 64

// GetRecordingSequence returns the number of starts and stops. After a rollback it counts from
// an even Unix time, so that it exceeds what the lost commits have told the devices.
func (c *Call) GetRecordingSequence() uint32 {
	count := len(c.RecordingPeriods)
	sequence := uint32(c.RestoredAtMs/1000)&^1 + uint32(2*count)
	if count > 0 && c.RecordingPeriods[count-1].StoppedAtMs == 0 {
		return sequence - 1
	}
	return sequence
}

// IsRecording reports whether the recording has been started, and neither it nor the call has ended.
func (c *Call) IsRecording() bool { return c.GetRecordingSequence()%2 == 1 && !c.HasEnded() }

// CanRecordingGrow reports whether the call has a recording to which an SFU or a device may still add.
func (c *Call) CanRecordingGrow() bool {
	return len(c.GetRecordingPeriods()) > 0 && (!c.HasEnded() || c.NeedsSFU())
}

// isSegment reports whether transfer is a part of the recording, which has no events.
func (s *Session) isSegment(transfer *wire.Transfer) bool {
	return s.isUpload(transfer) && transfer.File.GetMimeType() == recording.MIMEType
}

// enforceSegmentRules fails created if it is a segment that no assembly would use. It would complete, and be listed nowhere.
func (m *mutation) enforceSegmentRules(created *wire.Transfer) {
	if !m.session.isSegment(created) || created.State.IsTerminal() {
		return
	}
	// A restore may have lost the start of the recording.
	call := m.registry.calls[m.session.CallId]
	if created.Sender != wire.Role_FIELD || len(call.GetRecordingPeriods()) == 0 && call.GetRestoredAtMs() == 0 {
		m.failTransfer(created, "the MIME type "+recording.MIMEType+" is reserved for the technician's device in a recorded call")
	} else if created.File.GetSize() > recording.MaxSegmentSize {
		m.failTransfer(created, fmt.Sprintf("the segment has %d bytes, and exceeds the limit of %d MiB", created.File.GetSize(), recording.MaxSegmentSize>>20))
	}
}

// setRecording modifies c.
func (c *Call) setRecording(isRecording bool, timeMs int64) error {
	switch count := len(c.RecordingPeriods); {
	case isRecording == c.IsRecording():
	case !isRecording:
		c.RecordingPeriods[count-1].StoppedAtMs = max(timeMs, 1)
	case c.Topology == Topology_TOPOLOGY_DIRECT:
		return errors.New(`a direct call is encrypted end to end, so it cannot be recorded; create it with the topology "sfu" or "auto"`)
	case count == maxRecordingPeriodCount:
		return fmt.Errorf("the recording of the call has been started %d times, which is the limit", count)
	default:
		c.RecordingPeriods = append(c.RecordingPeriods, &RecordingPeriod{StartedAtMs: timeMs})
	}
	return nil
}

func (r *Registry) changeRecording(call *Call, isRecording bool, timeMs int64) Result {
	next := call.CloneVT()
	if err := next.setRecording(isRecording, timeMs); err != nil {
		return rejectAsStale(err.Error())
	}
	if !next.EqualVT(call) {
		r.updateCall(call.Id).RecordingPeriods = next.RecordingPeriods
	}
	return applied
}

// mayHoldRecording reports whether the session's device may have parts of the recording that it has yet to offer.
// Such a device ends the session itself, once it has learned of its departure and has uploaded them.
func (m *mutation) mayHoldRecording() bool {
	call := m.registry.calls[m.session.CallId]
	return len(call.GetRecordingPeriods()) > 0 && slices.ContainsFunc(call.Participants, func(p *CallParticipant) bool {
		return p.SessionId == m.session.Id && p.Role == wire.Role_FIELD && p.SwitchesLegs
	})
}
