package registry

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// A file belongs to its call. A participant who leaves an SFU's leg with unfinished uploads counts as
// having left, and the session ends after the last of them.

const (
	// uploadQuota bounds the completed and unfinished uploads of one participant. It holds 512 files of the largest size.
	uploadQuota = 1 << 40
	// minUploadCharge makes the quota bound the number of files too.
	minUploadCharge = 16 << 20
)

func computeUploadCharge(transfer *wire.Transfer) uint64 {
	return max(transfer.File.GetSize(), minUploadCharge)
}

// enforceUploadQuota fails created, which is the newest unfinished transfer, if it is an upload beyond uploadQuota.
func (m *mutation) enforceUploadQuota(created *wire.Transfer) {
	if !m.session.isUpload(created) || created.State.IsTerminal() {
		return
	}
	charge := m.session.UsedQuota
	for _, transfer := range m.loadTransferIndex().unfinished {
		if m.session.isUpload(transfer) {
			charge += computeUploadCharge(transfer)
		}
	}
	if charge > uploadQuota {
		m.failTransfer(created, fmt.Sprintf(
			"the participant is at the limit of %d GiB of stored files, of which each counts as at least %d MiB", uploadQuota>>30, minUploadCharge>>20,
		))
	}
}

// NeedsLeg reports whether an SFU must serve the participant's session.
func (p *CallParticipant) NeedsLeg() bool { return p.IsPresent() || p.IsUploading }

func (s *Session) hasDeparted() bool { return s.DepartureReason != wire.Reason_NO_REASON }

// markUploadProgress follows newly saved chunks. After a departure, nothing else postpones the session's expiry.
func (m *mutation) markUploadProgress(transfer *wire.Transfer) {
	if m.session.hasDeparted() && m.session.isUpload(transfer) {
		m.session.ActiveClockMs = m.clockMs
	}
}

// isUpload reports whether the SFU of session receives transfer.
func (s *Session) isUpload(transfer *wire.Transfer) bool {
	return s.SfuRole != wire.Role_NO_ROLE && transfer.Sender != s.SfuRole
}

// awaitsUploads also counts the files that a departing device has yet to offer.
func (m *mutation) awaitsUploads() bool {
	if m.session.SfuRole == wire.Role_NO_ROLE {
		return false
	}
	return m.session.GetPeer(m.session.SfuRole.Other()).GetIntent().GetFinishesUploads() || m.mayHoldRecording() ||
		slices.ContainsFunc(m.loadTransferIndex().unfinished, m.session.isUpload)
}

// endSessionAfterUploads is endSession unless the session awaits uploads.
func (m *mutation) endSessionAfterUploads(reason wire.Reason) {
	if !m.awaitsUploads() {
		m.endSession(reason)
	} else if !m.session.hasDeparted() {
		m.session.DepartureReason, m.session.Version, m.session.ActiveClockMs = reason, m.version, m.clockMs
		m.endAttendances(reason)
		m.recordDepartures()
	}
}

// endDepartedSession follows each operation, which may have finished the last upload.
func (m *mutation) endDepartedSession() {
	if m.session.hasDeparted() && !m.session.HasEnded() {
		m.endSessionAfterUploads(m.session.DepartureReason)
	}
}
