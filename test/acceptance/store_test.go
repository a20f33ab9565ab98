package acceptance

import (
	"crypto/sha256"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// diskStore is a custom client.Store, over the store of a disk that injects faults.
type diskStore struct{ store.Store }

func (s diskStore) OpenSession(sessionID string, role client.Role) (client.StoreSession, error) {
	session, err := s.Store.OpenSession(sessionID, wire.Role(role))
	return diskSession{session}, err
}

type diskSession struct{ store.Session }

func (s diskSession) RemoveFile(id client.TransferID) error {
	return s.Session.RemoveFile(wire.TransferID(id))
}

func (s diskSession) OpenFile(
	epoch client.Epoch, id client.TransferID, info *client.FileInfo,
) (client.StoreFile, client.ChunkRanges, error) {
	opened, durable, err := s.Session.OpenFile(wire.Epoch(epoch), wire.TransferID(id),
		&wire.FileInfo{Name: info.Name, Size: info.Size, Digest: info.Digest, ChunkSize: info.ChunkSize})
	return diskFile{opened}, convertRanges(durable), err
}

type diskFile struct{ store.File }

func (f diskFile) WriteChunk(epoch client.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	return f.File.WriteChunk(wire.Epoch(epoch), index, data, digest)
}

func (f diskFile) Sync() (client.ChunkRanges, error) {
	durable, err := f.File.Sync()
	return convertRanges(durable), err
}

func (f diskFile) Publish(epoch client.Epoch) (string, error) {
	return f.File.Publish(wire.Epoch(epoch))
}

func convertRanges(ranges wire.Ranges) (converted client.ChunkRanges) {
	for _, span := range ranges {
		converted = converted.Add(span.Start, span.End)
	}
	return converted
}
