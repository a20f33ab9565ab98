package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/wire"
)

// checkTransfer requires a state that has a cause, that both peers show and that the receiver's disk matches.
func (s *session) checkTransfer(file *sourceFile) error {
	state := s.detail.State
	index := slices.IndexFunc(state.Transfers, func(record *wire.Transfer) bool { return record.Id == uint64(file.id) })
	if index < 0 {
		return file.checkUnregistered(state.HasEnded())
	}
	record := state.Transfers[index]
	for _, p := range s.listPeers() {
		if err := file.checkShownState(p, record); err != nil {
			return err
		}
	}
	if !s.hasCause(file, record.State) {
		return fmt.Errorf("it is %v without a cause: %q", record.State, record.Failure)
	}
	return file.checkReceiverDisk(record)
}

// checkShownState requires a peer's report to equal the registry's record. Of an unconfirmed record, only one
// instance of each store reports the outcome. The history's checker judges the reports of earlier instances.
func (f *sourceFile) checkShownState(p *peer, record *wire.Transfer) error {
	reporter := p.getNewestInstance()
	// A sender that has stopped before the receiver's confirmation knows only the unconfirmed record.
	hasStoppedEarlier := p == f.sender.peer && reporter.isStopped && reporter.receivedVersion < record.Version
	if record.UnconfirmedSince != 0 || hasStoppedEarlier && reporter.transfers[f.id].ID == 0 {
		for _, i := range p.instances {
			if i.diskNumber == reporter.diskNumber && i.transfers[f.id].State.IsTerminal() {
				reporter = i
			}
		}
	}
	shown := reporter.transfers[f.id]
	if shown.State == record.State || p == f.sender.peer && hasMissedConfirmation(shown, record) {
		return nil
	}
	return fmt.Errorf("%s shows %v, but the registry has %v", p.name, shown.State, record.State)
}

// hasMissedConfirmation reports whether a sender reported an unconfirmed failure before record completed the
// transfer. The history's checker requires that either peer was then out of contact with the registry.
func hasMissedConfirmation(shown transfer.Progress, record *wire.Transfer) bool {
	return record.State == wire.TransferState_TRANSFER_COMPLETED &&
		strings.HasSuffix(shown.Failure, wire.UnconfirmedFailureSuffix)
}

// checkUnregistered accepts a promised transfer outside the registry only if the
// session ended first and the sender reported the failure. The receiver must hold nothing of the file.
func (f *sourceFile) checkUnregistered(hasSessionEnded bool) error {
	isReported := slices.ContainsFunc(f.sender.peer.instances, func(i *instance) bool {
		return i.transfers[f.id].State.IsTerminal()
	})
	if f.isPromised && (!hasSessionEnded || !isReported) {
		return errors.New("it was accepted, but has neither a registry record nor a reported failure")
	}
	return f.checkReceiverDisk(&wire.Transfer{State: wire.TransferState_TRANSFER_FAILED})
}

// hasCause reports whether a user action or a fault explains that file stays in state.
func (s *session) hasCause(file *sourceFile, state wire.TransferState) bool {
	switch cancel := (choiceKey{wire.Setting_CANCEL_TRANSFER, file.id}); state {
	case wire.TransferState_TRANSFER_ACTIVE:
		return s.isChosen(choiceKey{wire.Setting_PAUSE_TRANSFER, file.id})
	case wire.TransferState_TRANSFER_CANCELLED:
		return s.field.choices[cancel].value || s.expert.choices[cancel].value
	case wire.TransferState_TRANSFER_FAILED:
		return file.isEdited || !file.wasStored && file.sender != file.sender.peer.getNewestInstance() ||
			s.detail.State.HasEnded() || len(s.field.disks) > 1 || len(s.expert.disks) > 1
	default:
		return state == wire.TransferState_TRANSFER_COMPLETED
	}
}

func (f *sourceFile) checkReceiverDisk(record *wire.Transfer) error {
	digest := f.hashReceivedFile()
	switch {
	case (digest != nil || record.State == wire.TransferState_TRANSFER_COMPLETED) && !bytes.Equal(digest, f.info.Digest):
		return fmt.Errorf("it is %v and the received file has the digest %x, expected %x",
			record.State, digest, f.info.Digest)
	case digest != nil && record.Id == 0:
		return errors.New("it has no record, but the file is published")
	case digest != nil && record.State == wire.TransferState_TRANSFER_CANCELLED:
		return errors.New("it is cancelled, but the file is published")
	}
	receiver := f.sender.peer.getOtherPeer()
	_, isPublished := receiver.getDisk().ReadDurable(f.info.Name)
	if isPublished && record.State != wire.TransferState_TRANSFER_COMPLETED {
		return fmt.Errorf("it is %v, but the file is on the disk of the receiver's current instance", record.State)
	}
	// An instance whose session has ended does not wait for a failing disk.
	couldRemove := !receiver.session.detail.State.HasEnded() || !receiver.getNewestInstance().hasDiskFailed
	for _, path := range receiver.getDisk().ListPaths() {
		switch name := filepath.Base(path); {
		case record.State.IsTerminal() && couldRemove && name == chunkstore.FormatPartialName(f.id):
			return fmt.Errorf("it is %v, but its partial file remains", record.State)
		case strings.HasPrefix(name, strings.TrimSuffix(f.info.Name, ".bin")+" ("):
			return fmt.Errorf("it was published again as %q", name)
		}
	}
	return nil
}
