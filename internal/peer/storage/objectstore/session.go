package objectstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// session implements [store.Session].
type session struct {
	id, storeID   string
	log           *recordLog
	cancel        context.CancelFunc
	retainsChunks bool

	// stateMutex serializes the records of the whole session.
	stateMutex sync.Mutex
	// mutex protects the fields below. It is never held during a request.
	mutex     sync.Mutex
	transfers map[wire.TransferID]*transferFence
	// endedAt is when an earlier instance saw the session end, or zero.
	endedAt time.Time
}

// transferFence says which handle may write one transfer within an instance.
type transferFence struct {
	// mutex is held during each operation on the transfer, and protects the fields below.
	mutex sync.Mutex
	// epoch is the newest epoch accepted so far.
	epoch wire.Epoch
	// writer is the handle that may write, or nil.
	writer *file
	// isRemovalUncertain is true after a failed write of a kindRemoved record, which may still arrive.
	isRemovalUncertain bool
}

// lockTransfer returns the fence of transfer id, with its mutex held.
func (s *session) lockTransfer(id wire.TransferID) *transferFence {
	s.mutex.Lock()
	if s.transfers[id] == nil {
		s.transfers[id] = &transferFence{}
	}
	fence := s.transfers[id]
	s.mutex.Unlock()
	fence.mutex.Lock()
	return fence
}

func (s *session) GetIdentity() (storeID string, startCount uint64) {
	return s.storeID, s.log.startCount
}

// IsReplaced implements [store.ReplacementChecker]. It knows only what the last request has shown.
func (s *session) IsReplaced() bool { return s.log.isReplaced.Load() }

// CheckOwner asks the bucket, and fails with [store.ErrReplaced] if a newer instance has taken over the session, which is that of a [Store].
func CheckOwner(opened store.Session) error { return opened.(*session).log.checkOwner() }

// MarkStateStale implements [store.StaleStateMarker]. IsStateStale needs no mark.
func (*session) MarkStateStale() error { return nil }

// IsStateStale is true for every successor, because an unreachable bucket would refuse a mark as it refused the state.
func (s *session) IsStateStale() bool { return s.log.startCount > 1 }

func (s *session) LoadState() ([]byte, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if state := findRecord(s.log.listRecords(0), kindState); state != nil {
		return s.log.readRecord(state)
	}
	return nil, nil
}

func (s *session) SaveState(state []byte) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	err := s.log.appendRecord(&record{kind: kindState}, state)
	if err == nil {
		_ = s.log.collectGarbage() // The state is durable.
	}
	return err
}

// OpenFile checks the size of each record but reads no chunk, so that a
// successor continues a large file at once. Verify finds any other damage.
func (s *session) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	if err := info.Validate(); err != nil {
		return nil, nil, err
	}
	fence := s.lockTransfer(id)
	defer fence.mutex.Unlock()
	if err := store.AdvanceEpoch(&fence.epoch, epoch); err != nil {
		return nil, nil, err
	}
	if fence.isRemovalUncertain {
		if err := s.removeFileLocked(id, fence); err != nil {
			return nil, nil, err
		}
	}
	f := &file{log: s.log, sessionID: s.id, id: id, info: info, fence: fence, unsynced: map[uint32][]byte{}, retainsChunks: s.retainsChunks}
	for _, r := range f.listChunkRecords() {
		f.durable = f.durable.Union(r.chunks)
	}
	if findRecord(f.listRecords(), kindLocation) != nil {
		f.durable = info.ListChunks()
	}
	fence.writer = f
	return f, f.durable, s.log.checkOpen()
}

func (s *session) RemoveFile(id wire.TransferID) error {
	fence := s.lockTransfer(id)
	defer fence.mutex.Unlock()
	if err := s.removeFileLocked(id, fence); err != nil {
		return err
	}
	return s.log.collectGarbage()
}

func (s *session) removeFileLocked(id wire.TransferID, fence *transferFence) error {
	// A writer's failed record may still arrive.
	mayHaveRecords := fence.writer != nil || fence.isRemovalUncertain ||
		slices.ContainsFunc(s.log.listRecords(id), func(r *record) bool { return r.kind != kindRemoved })
	if !mayHaveRecords {
		return s.log.checkOpen()
	}
	err := s.log.appendRecord(&record{transfer: id, kind: kindRemoved})
	fence.writer, fence.isRemovalUncertain = nil, err != nil
	return err
}

// MarkEnded deletes all chunks of the session, including those that replaced instances wrote late.
func (s *session) MarkEnded() error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.mutex.Lock()
	// Repeated attempts to join an ended session must not keep its state for ever.
	if s.endedAt.IsZero() || len(s.transfers) > 0 {
		s.endedAt = time.Now()
	}
	content := s.endedAt.UTC().AppendFormat(nil, time.RFC3339)
	s.mutex.Unlock()
	stored, err := s.log.listStoredRecords()
	if err == nil {
		err = s.log.appendRecord(&record{kind: kindEnded}, content)
	}
	if err != nil {
		return err
	}
	s.log.addGarbage(slices.DeleteFunc(stored, func(r *record) bool { return r.kind != kindChunks }))
	return s.log.collectGarbage()
}

// Close cancels running requests, and makes further calls fail.
func (s *session) Close() error {
	s.cancel()
	return nil
}
