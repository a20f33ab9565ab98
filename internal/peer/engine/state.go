package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// stateFormatVersion is the version of the persisted wire.PeerState.
const stateFormatVersion = 1

// persistentState is what later instances need.
type persistentState struct {
	*wire.PeerState
	// changed is true while the driver has not been given the newest value.
	changed bool
	// interrupted holds, by source, the newest outgoing transfer that an earlier instance left unfinished.
	interrupted map[string]*wire.OutgoingFile
}

func newPersistentState(state *wire.PeerState) persistentState {
	interrupted := map[string]*wire.OutgoingFile{}
	for _, outgoing := range slices.Concat(state.InterruptedFiles, state.OutgoingFiles) {
		interrupted[outgoing.Source] = outgoing
	}
	return persistentState{PeerState: state, interrupted: interrupted}
}

// findReplaced returns the interrupted transfer that cannot complete because its source is now that of outgoing, or 0.
func (s *persistentState) findReplaced(outgoing *wire.OutgoingFile) uint64 {
	earlier := s.interrupted[outgoing.Source]
	if earlier.GetWholeSource() && !bytes.Equal(earlier.File.Digest, outgoing.File.GetDigest()) {
		return earlier.Id
	}
	return 0
}

// updateInterruptedFiles keeps an interrupted transfer that did not complete, in case this instance is interrupted too.
func (s *persistentState) updateInterruptedFiles(ended *wire.OutgoingFile, outcome wire.TransferState) {
	s.InterruptedFiles = slices.DeleteFunc(s.InterruptedFiles, func(other *wire.OutgoingFile) bool {
		return other.Source == ended.Source
	})
	if outcome != wire.TransferState_TRANSFER_COMPLETED && s.interrupted[ended.Source] == ended {
		excessCount := max(0, len(s.InterruptedFiles)+1-wire.MaxUnfinishedTransferCount)
		s.InterruptedFiles = append(slices.Delete(s.InterruptedFiles, 0, excessCount), ended)
	}
}

func parseState(encoded []byte) (*wire.PeerState, error) {
	if len(encoded) == 0 {
		return &wire.PeerState{FormatVersion: stateFormatVersion}, nil
	}
	state := &wire.PeerState{}
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidState, err)
	}
	if state.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidState, state.FormatVersion, stateFormatVersion)
	}
	return state, nil
}

func (s *persistentState) markChanged() { s.changed = true }

func (s *persistentState) markEstablished() {
	if !s.Established {
		s.Established = true
		s.markChanged()
	}
}

// recordUpdate stores the version with each change of the users' choices, so that a restore cannot undo one silently.
func (s *persistentState) recordUpdate(update *wire.Update, knownVersion uint64) {
	s.SessionVersion = max(update.Version, knownVersion)
	if len(update.Peers) > 0 || update.EndReason != wire.Reason_NO_REASON {
		s.markChanged()
	}
}

func (s *persistentState) setNodeURLs(nodeURLs []string) {
	if len(nodeURLs) > 0 && !slices.Equal(nodeURLs, s.NodeUrls) {
		// The first list is stored with the registration that follows it.
		s.changed = s.changed || s.NodeUrls != nil
		s.NodeUrls = nodeURLs
	}
}

func (s *persistentState) addOutgoingFile(outgoing *wire.OutgoingFile) {
	s.OutgoingFiles = append(s.OutgoingFiles, outgoing)
	s.markChanged()
}

func (s *persistentState) findOutgoingFile(id wire.TransferID) *wire.OutgoingFile {
	for _, outgoing := range s.OutgoingFiles {
		if wire.TransferID(outgoing.Id) == id {
			return outgoing
		}
	}
	return nil
}

func (s *persistentState) handleTransferProgress(role wire.Role, progress transfer.Progress) {
	if outgoing := s.findOutgoingFile(progress.ID); outgoing.GetWholeSource() && progress.State.IsTerminal() {
		s.updateInterruptedFiles(outgoing, progress.State)
	}
	if transfer.UpdatePeerState(s.PeerState, role, progress) {
		s.markChanged()
	}
}

// saveState gives the driver the state if it has changed.
func (e *Engine) saveState() {
	if e.freezes.UpdateState(describeCall(e), e.state.PeerState) {
		e.state.markChanged()
	}
	if !e.state.changed || e.endReason == wire.Reason_REPLACED {
		return
	}
	e.state.changed = false
	e.intents.CopyTo(e.state.PeerState)
	// Marshaling into a new buffer cannot fail.
	encoded, _ := e.state.MarshalVT()
	e.output.SaveState(encoded)
}
