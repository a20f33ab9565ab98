package engine

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// OpenedStore is what a driver reads from a store that was unreadable when the instance started.
type OpenedStore struct {
	ID         string
	StartCount uint64
	// State is as in Config.
	State []byte
}

// OpenStore resumes the transfers of an instance that started with wire.Instance.IsStoreUnknown. The call continues.
// The driver must store no state that Output.SaveState gave it before this call.
func (e *Engine) OpenStore(now time.Duration, opened OpenedStore) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	stored, err := parseState(opened.State)
	if err != nil {
		return err
	}
	e.now = now
	instance := e.config.Instance
	instance.StoreId, instance.StartCount, instance.IsStoreUnknown = opened.ID, opened.StartCount, false
	if e.state.SessionCreatedAtMs == 0 {
		e.state.SessionCreatedAtMs = stored.SessionCreatedAtMs
	}
	transfers := e.plane.GetTransfers()
	transfers.OpenStore(opened.ID, e.state.PeerState, stored)
	e.state = newPersistentState(e.state.PeerState)
	if err := e.resumeOutgoingFiles(); err != nil {
		return err
	}
	e.outcomes, e.inherited.offerIDs = newOutcomeState(e.config, stored), newInheritedState(stored).offerIDs
	if stored.SessionCreatedAtMs != 0 && stored.SessionCreatedAtMs != e.state.SessionCreatedAtMs {
		e.endEarlierTransfers(e.inherited.offerIDs)
		e.state.SessionVersion = 0
	} else {
		for _, action := range transfer.ListPendingStops(stored) {
			e.intents.Apply(&wire.Action{Setting: action.Setting, Value: true, Transfer: action.Transfer})
		}
		e.applyIntents()
	}
	hello := e.channel.Hello
	hello.UnfinishedTransfers, hello.StoredCreatedAtMs = transfer.ListUnfinished(e.state.PeerState), e.state.SessionCreatedAtMs
	hello.StoredVersion = max(e.state.SessionVersion, e.channel.KnownVersion)
	e.channel.RepeatHello()
	e.state.markChanged()
	e.saveState()
	return nil
}

// StoreCleared reports that the store has lost all files, as when a browser's site data is cleared.
func (e *Engine) StoreCleared() { e.plane.GetTransfers().HandleClearedStore() }

func (e *Engine) resumeOutgoingFiles() error {
	for _, outgoing := range e.state.OutgoingFiles {
		if err := e.startOutgoing(outgoing, e.plane.GetTransfers().ResumeFile); err != nil {
			return fmt.Errorf("%w: transfer %d: %w", ErrInvalidState, outgoing.Id, err)
		}
	}
	return nil
}
