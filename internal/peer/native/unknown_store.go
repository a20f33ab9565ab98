package native

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

// storeRetryInterval is the pause between two attempts to open an unreadable store.
const storeRetryInterval = time.Second

// openStore fails with store.ErrUnreadable if a later attempt can succeed without a change of the configuration.
func (s *Session) openStore(sessionID string) (stored store.Session, opened engine.OpenedStore, err error) {
	if stored, err = s.config.Store.OpenSession(sessionID, s.role); err != nil {
		return nil, opened, fmt.Errorf("client: open store: %w", classifyStoreError(err))
	}
	if opened.State, err = stored.LoadState(); err != nil {
		_ = stored.Close()
		return nil, opened, fmt.Errorf("client: load state: %w", classifyStoreError(err))
	}
	opened.ID, opened.StartCount = stored.GetIdentity()
	return stored, opened, nil
}

func classifyStoreError(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", store.ErrUnreadable, err)
	}
	return err
}

// openStoreLater repeats openStore until it succeeds or the session stops.
func (s *Session) openStoreLater(sessionID string, pending *pendingStore) {
	s.config.Clock.AfterFunc(storeRetryInterval, func() {
		go func() {
			if s.ctx.Err() != nil {
				return
			}
			stored, opened, err := s.openStore(sessionID)
			if err != nil {
				s.openStoreLater(sessionID, pending)
			} else if err := s.adoptStore(pending, stored, opened); err != nil {
				s.config.Logger.Warn("the store has become readable, but cannot be used", "error", err)
				_ = stored.Close()
			}
		}()
	})
}

func (s *Session) adoptStore(pending *pendingStore, stored store.Session, opened engine.OpenedStore) error {
	// No write of an earlier state, which lacks the stored transfers, may overlap.
	s.storage.writeSemaphore <- struct{}{}
	defer func() { <-s.storage.writeSemaphore }()
	err := engine.ErrEnded
	s.handleEvent(func(now time.Duration) {
		if err = s.engine.OpenStore(now, opened); err == nil {
			pending.opened.Store(&stored)
		}
	})
	return err
}

// pendingStore is the writableStore of a store that was unreadable at the start.
type pendingStore struct {
	// cause wraps store.ErrUnreadable.
	cause  error
	opened atomic.Pointer[store.Session]
}

// useStore calls use once the store is open, and returns fallback until then.
func (p *pendingStore) useStore(fallback error, use func(store.Session) error) error {
	if stored := p.opened.Load(); stored != nil {
		return use(*stored)
	}
	return fallback
}

func (p *pendingStore) SaveState(state []byte) error {
	return p.useStore(p.cause, func(stored store.Session) error { return stored.SaveState(state) })
}

func (p *pendingStore) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	if stored := p.opened.Load(); stored != nil {
		return (*stored).OpenFile(epoch, id, info)
	}
	return nil, nil, p.cause
}

func (p *pendingStore) RemoveFile(id wire.TransferID) error {
	return p.useStore(p.cause, func(stored store.Session) error { return stored.RemoveFile(id) })
}

func (p *pendingStore) MarkEnded() error { return p.useStore(p.cause, store.Session.MarkEnded) }
func (p *pendingStore) Close() error     { return p.useStore(nil, store.Session.Close) }

func (p *pendingStore) MarkStateStale() error {
	return p.useStore(nil, func(stored store.Session) error { return store.MarkStateStale(stored) })
}

// IsStateStale is true, because the instance starts without the stored state.
func (*pendingStore) IsStateStale() bool { return true }

func (p *pendingStore) IsReplaced() bool {
	stored := p.opened.Load()
	return stored != nil && store.IsReplaced(*stored)
}

// writableStore is the part of a store.Session that a running instance uses.
type writableStore interface {
	transferio.Store
	SaveState(state []byte) error
	MarkEnded() error
	Close() error
}
