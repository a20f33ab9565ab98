package client

import (
	"crypto/sha256"
	"errors"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

type importedStore struct{ Store }

func (s importedStore) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	session, err := s.Store.OpenSession(sessionID, Role(role))
	return importedSession{session}, err
}

type importedSession struct{ StoreSession }

func (s importedSession) IsReplaced() bool { return store.IsReplaced(s.StoreSession) }

func (s importedSession) MarkStateStale() error { return store.MarkStateStale(s.StoreSession) }

func (s importedSession) IsStateStale() bool { return store.IsStateStale(s.StoreSession) }

func (s importedSession) OpenFile(
	epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo,
) (store.File, wire.Ranges, error) {
	file, durable, err := s.StoreSession.OpenFile(Epoch(epoch), TransferID(id), exportFileInfo(info))
	return importedFile{file}, importRanges(durable), err
}

func (s importedSession) RemoveFile(id wire.TransferID) error {
	return s.StoreSession.RemoveFile(TransferID(id))
}

type importedFile struct{ StoreFile }

func (f importedFile) WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	return f.StoreFile.WriteChunk(Epoch(epoch), index, data, digest)
}

func (f importedFile) Sync() (wire.Ranges, error) {
	durable, err := f.StoreFile.Sync()
	return importRanges(durable), err
}

func (f importedFile) Publish(epoch wire.Epoch) (string, error) {
	return f.StoreFile.Publish(Epoch(epoch))
}

// Withhold reaches the directory store, unless an application has wrapped its files.
func (f importedFile) Withhold(epoch wire.Epoch) (string, error) {
	if exported, isOwn := f.StoreFile.(exportedFile); isOwn {
		return store.Withhold(exported.File, epoch)
	}
	return "", errors.ErrUnsupported
}

type exportedStore struct {
	store.Store
	// directory is "" unless the store is that of NewDirectoryStore.
	directory string
}

func (s exportedStore) OpenSession(sessionID string, role Role) (StoreSession, error) {
	session, err := s.Store.OpenSession(sessionID, wire.Role(role))
	if err != nil {
		return nil, err
	}
	return exportedSession{session}, nil
}

type exportedSession struct{ store.Session }

func (s exportedSession) IsReplaced() bool { return store.IsReplaced(s.Session) }

func (s exportedSession) MarkStateStale() error { return store.MarkStateStale(s.Session) }

func (s exportedSession) IsStateStale() bool { return store.IsStateStale(s.Session) }

func (s exportedSession) OpenFile(epoch Epoch, id TransferID, info *FileInfo) (StoreFile, ChunkRanges, error) {
	file, durable, err := s.Session.OpenFile(wire.Epoch(epoch), wire.TransferID(id), importFileInfo(info))
	if err != nil {
		return nil, nil, err
	}
	return exportedFile{file}, exportRanges(durable), nil
}

func (s exportedSession) RemoveFile(id TransferID) error {
	return s.Session.RemoveFile(wire.TransferID(id))
}

type exportedFile struct{ store.File }

func (f exportedFile) WriteChunk(epoch Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	return f.File.WriteChunk(wire.Epoch(epoch), index, data, digest)
}

func (f exportedFile) Sync() (ChunkRanges, error) {
	durable, err := f.File.Sync()
	return exportRanges(durable), err
}

func (f exportedFile) Publish(epoch Epoch) (string, error) { return f.File.Publish(wire.Epoch(epoch)) }
