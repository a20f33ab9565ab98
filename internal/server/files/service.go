// Package files runs in each signaling node. It serves the stored files and the recordings of calls over HTTP, and deletes those that have expired.
package files

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// identityRetryInterval follows a failed read of the bucket's identity.
	identityRetryInterval = 2 * time.Second
	// sweepInterval is the mean time between two sweeps of one node.
	sweepInterval = time.Hour
)

// Cluster is the signaling node that runs a [Service].
type Cluster interface {
	VerifyToken(text string) (token.Claims, error)
	// FindSession and FindCall are linearizable reads. They return nil if the registry has no such record.
	FindSession(ctx context.Context, id string) (*registry.Session, error)
	FindCall(ctx context.Context, id string) (*registry.Call, error)
	// ListSFUStorageIDs returns the control.Report.StorageId of each live SFU.
	ListSFUStorageIDs() []string
}

// Storage is where the files of calls are kept, and for how long.
type Storage struct {
	// Bucket is nil in a deployment without storage.
	Bucket objectstore.Bucket
	// Retention is that of [catalog.Sweep].
	Retention time.Duration
}

// Service is safe for concurrent use.
type Service struct {
	storage Storage
	cluster Cluster
	logger  *slog.Logger
	// storageID is nil until the bucket has answered.
	storageID  atomic.Pointer[string]
	requests   requestLimiter
	assemblies *assemblies
}

// New returns a service whose caller runs [Service.Run].
func New(storage Storage, cluster Cluster, logger *slog.Logger) *Service {
	s := &Service{storage: storage, cluster: cluster, logger: logger, assemblies: newAssemblies()}
	if storage.Bucket == nil {
		s.storageID.Store(new(catalog.NoStorageID))
	}
	return s
}

// GetStorageID returns control.Command.StorageId.
func (s *Service) GetStorageID() string {
	if id := s.storageID.Load(); id != nil {
		return *id
	}
	return ""
}

// getCatalog fails if the node's bucket is not the one into which the SFUs store, because it would answer that a file does not exist.
func (s *Service) getCatalog() (*catalog.Catalog, error) {
	id := s.GetStorageID()
	if s.storage.Bucket == nil {
		return nil, api.NewError(api.CodeConflict, "this node has no storage, so it serves no files")
	} else if id == "" {
		return nil, api.NewError(api.CodeUnavailable, "the storage has not answered since this node started")
	}
	for _, confirmedID := range s.cluster.ListSFUStorageIDs() {
		if confirmedID != "" && confirmedID != id {
			return nil, api.NewError(api.CodeUnavailable, "the identity of this node's storage is %s, and most nodes have %s", id, confirmedID)
		}
	}
	return catalog.New(s.storage.Bucket), nil
}

// Run reads the bucket's identity, and then sweeps it until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.assemblies.close()
	for hasWarned := false; s.GetStorageID() == ""; hasWarned = true {
		id, err := catalog.New(s.storage.Bucket).LoadIdentity(ctx)
		if err == nil {
			s.storageID.Store(&id)
			break
		} else if !hasWarned {
			s.logger.Error("the storage is unavailable; calls run, and their files wait", "error", err)
		}
		if !sleep(ctx, identityRetryInterval) {
			return
		}
	}
	for s.storage.Bucket != nil && sleep(ctx, sweepInterval/2+rand.N(sweepInterval)) {
		if err := s.DeleteExpiredData(ctx, time.Now()); err != nil && ctx.Err() == nil {
			s.logger.Warn("expired files remain until the next sweep", "error", err)
		}
	}
}

// sleep returns false if ctx has ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// DeleteExpiredData runs one sweep.
func (s *Service) DeleteExpiredData(ctx context.Context, now time.Time) error {
	stored, err := s.getCatalog()
	if err != nil {
		return err
	}
	return stored.DeleteExpiredData(ctx, catalog.Sweep{
		Now: now, Retention: s.storage.Retention,
		IsGone: func(ctx context.Context, key catalog.CallKey) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, api.RequestTimeout)
			defer cancel()
			call, err := s.cluster.FindCall(ctx, key.ID)
			return call.GetCreatedAtMs() != key.CreatedAtMs, err
		},
	})
}
