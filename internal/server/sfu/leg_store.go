package sfu

import (
	"fmt"
	"strings"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

var errNoStorage = fmt.Errorf("%w: a group call cannot carry files, because this deployment has no storage", store.ErrDenied)

// incomingFiles is the part of a store.Session that needs the bucket.
type incomingFiles interface {
	OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error)
	RemoveFile(id wire.TransferID) error
	MarkEnded() error
	Close() error
}

// legStore is the store.Store of one instance of a leg. It keeps no state: the SFU derives its choices
// from the other legs, and its transfers from the registry and the catalog.
type legStore struct {
	incomingFiles
	// sequence is that of the call's assignment.
	sequence uint64
}

func (s legStore) OpenSession(string, wire.Role) (store.Session, error) { return s, nil }
func (s legStore) GetIdentity() (id string, startCount uint64)          { return wire.SFUStoreID, s.sequence }
func (legStore) LoadState() ([]byte, error)                             { return nil, nil }
func (legStore) SaveState([]byte) error                                 { return nil }

func (l *leg) buildStore() legStore {
	c, participant := l.call, l.participant
	if c.server.storage.catalog == nil || c.isStandby {
		return legStore{refusedFiles{c.server.storage}, c.sequence}
	}
	return legStore{c.server.storage.catalog.NewUploads(catalog.UploadConfig{
		Call: c.files.key, SessionID: participant.SessionId, Rank: c.files.rank, CheckAccess: c.server.storage.checkAccess,
		Sender: catalog.Sender{ID: participant.Id, Name: participant.Name, Role: strings.ToLower(participant.Role.String())},

		RedactSegment: c.recording.redactSegment, GetWallTime: c.server.config.GetWallTime,
	}), c.sequence}
}

// refusedFiles is the incomingFiles of an SFU without a bucket.
type refusedFiles struct{ storage *storage }

func (refusedFiles) RemoveFile(wire.TransferID) error { return nil }
func (refusedFiles) MarkEnded() error                 { return nil }
func (refusedFiles) Close() error                     { return nil }

// OpenFile holds the transfer until the signaling nodes agree, because another SFU may have saved chunks in their storage.
func (f refusedFiles) OpenFile(wire.Epoch, wire.TransferID, *wire.FileInfo) (store.File, wire.Ranges, error) {
	if err := f.storage.checkAccess(); err != nil {
		return nil, nil, objectstore.WrapBucketError(err)
	}
	return nil, nil, errNoStorage
}
