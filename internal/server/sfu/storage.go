package sfu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/catalog"
)

const (
	// firstCheckTimeout is how long a bucket that does not answer delays the start. Calls then run, and their files wait.
	firstCheckTimeout = 5 * time.Second
	// storageRetryInterval follows a failed check or listing of the bucket.
	storageRetryInterval = 2 * time.Second
)

var errStorageUnconfirmed = errors.New("the signaling nodes have not confirmed the SFU's storage")

// storage is the SFU's bucket. It is usable once it has passed its check, and most signaling nodes have named its identity.
// Only a majority counts, so that one node with a wrong setting stops no SFU.
type storage struct {
	bucket objectstore.Bucket
	// catalog is nil without a bucket.
	catalog *catalog.Catalog
	// refusal ends, with the cause, if the SFU must not run with this bucket.
	refusal context.Context
	refuse  context.CancelCauseFunc

	// mutex protects the fields below.
	mutex sync.Mutex
	// id is empty until the bucket has passed its check.
	id string
	// nodeIDs holds the identity that each of nodeCount signaling nodes has named, by its address.
	nodeIDs     map[string]string
	nodeCount   int
	isConfirmed bool
}

func newStorage(bucket objectstore.Bucket) *storage {
	s := &storage{bucket: bucket, id: catalog.NoStorageID, nodeIDs: map[string]string{}}
	if s.refusal, s.refuse = context.WithCancelCause(context.Background()); bucket != nil {
		s.catalog, s.id = catalog.New(bucket), ""
	}
	return s
}

// checkBucket wraps [ErrInvalidConfig] if a repetition cannot succeed.
func (s *storage) checkBucket(ctx context.Context) error {
	if s.bucket == nil {
		return nil
	}
	id, err := "", objectstore.CheckBucket(ctx, s.bucket)
	if err == nil {
		id, err = s.catalog.LoadIdentity(ctx)
	}
	if errors.Is(err, objectstore.ErrUnsuitableBucket) || errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: storage: %w", ErrInvalidConfig, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.id = id
	s.compareIdentitiesLocked()
	return err
}

// repeatCheck follows a checkBucket whose failure may be temporary.
func (s *storage) repeatCheck(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(storageRetryInterval):
		}
		if err := s.checkBucket(ctx); errors.Is(err, ErrInvalidConfig) {
			s.refuse(err)
			return
		} else if err == nil {
			return
		}
	}
}

// handleNodeIdentity takes the Command.StorageId of the node at address, which is one of nodeCount.
func (s *storage) handleNodeIdentity(address, id string, nodeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id != "" {
		s.nodeIDs[address], s.nodeCount = id, nodeCount
		s.compareIdentitiesLocked()
	}
}

func (s *storage) compareIdentitiesLocked() {
	if s.isConfirmed || s.id == "" {
		return
	}
	equalCount := 0
	for _, id := range s.nodeIDs {
		if id == s.id {
			equalCount++
		}
	}
	if s.isConfirmed = 2*equalCount > s.nodeCount; 2*(len(s.nodeIDs)-equalCount) > s.nodeCount {
		s.refuse(fmt.Errorf("%w: the identity of this SFU's storage is %s, and the signaling nodes have %v; give all nodes the same storage",
			ErrInvalidConfig, s.id, s.nodeIDs))
	}
}

// getConfirmedID returns "" until the storage is usable.
func (s *storage) getConfirmedID() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isConfirmed {
		return ""
	}
	return s.id
}

func (s *storage) checkAccess() error {
	if s.getConfirmedID() == "" {
		return errStorageUnconfirmed
	}
	return nil
}

// startStorage fails only for a bucket that can never work.
func (s *Server) startStorage() error {
	ctx, cancel := context.WithTimeout(s.ctx, firstCheckTimeout)
	defer cancel()
	err := s.storage.checkBucket(ctx)
	if err == nil || errors.Is(err, ErrInvalidConfig) {
		return err
	}
	s.config.Logger.Warn("the storage is unavailable; calls run, and their files wait", "error", err)
	s.workers.Go(func() { s.storage.repeatCheck(s.ctx) })
	return nil
}

// AssumeStorageConfirmed replaces the checks of the bucket for a server from [New].
func (s *Server) AssumeStorageConfirmed() { s.storage.id, s.storage.isConfirmed = "assumed", true }

// Refused is closed if the storage turns out to be unsuitable, or not that of the signaling nodes.
func (s *Server) Refused() <-chan struct{} { return s.storage.refusal.Done() }

// GetRefusal returns nil until Refused is closed, and then an error that wraps [ErrInvalidConfig].
func (s *Server) GetRefusal() error { return context.Cause(s.storage.refusal) }
