package sfu

import (
	"bytes"
	"crypto/sha256"
	"io"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// A file beyond any of these limits is sent on only when it is stored.
const (
	maxArrivingFileSize = 16 << 20
	// maxArrivingCount applies to each call, and maxArrivingTotalSize to the SFU.
	maxArrivingCount     = 4
	maxArrivingTotalSize = 128 << 20
	// arrivalTimeout is the time from the first chunk after which the prefetches are withdrawn.
	arrivalTimeout = 2 * time.Minute
)

// arrivingFile is the content of an unfinished upload, from which the participants that are online get a
// prefetch. The stored file's ordinary transfer completes that. The call's mutex protects the mutable fields.
type arrivingFile struct {
	entry *catalog.Entry
	// content is nil once the call has dropped the file. It has the upload's chunks received, and its first prefixSize bytes no longer change.
	content    []byte
	received   wire.Ranges
	prefixSize int64
}

func (f *callFiles) observeUploads(session Session, uploads *catalog.Uploads) {
	session.ReadLeg(func(_ time.Duration, end *engine.Leg) {
		end.GetFileReceiver().SetChunkObserver(func(record *wire.Transfer, chunk transfer.Chunk) {
			if record.File.Size <= maxArrivingFileSize && record.File.MimeType != recording.MIMEType {
				f.call.server.driver.StartTask(func() { f.addChunk(uploads, record, chunk) })
			}
		})
	})
}

func (f *callFiles) addChunk(uploads *catalog.Uploads, record *wire.Transfer, chunk transfer.Chunk) {
	if sha256.Sum256(chunk.Data) != chunk.Digest {
		return
	}
	entry := uploads.BuildEntry(catalog.KindFile, wire.TransferID(record.Id), record.File)
	f.call.mutex.Lock()
	defer f.call.mutex.Unlock()
	recipients := f.listPrefetchingLegsLocked(entry)
	// The first chunks of an upload with saved ones have passed, perhaps through another SFU.
	if f.arriving[entry.ID] == nil && len(record.Saved) == 0 && len(recipients) > 0 && f.entries[entry.ID] == nil {
		f.addArrivingLocked(entry)
	}
	file := f.arriving[entry.ID]
	if file == nil || file.received.Contains(chunk.Index) {
		return
	}
	copy(file.content[record.File.GetChunkOffset(chunk.Index):], chunk.Data)
	if file.received = file.received.Add(chunk.Index, chunk.Index+1); file.received[0].Start != 0 {
		return
	}
	file.prefixSize = min(record.File.GetChunkOffset(file.received[0].End), int64(entry.Size))
	info, availableCount := entry.BuildFileInfo(), uint32(file.prefixSize/wire.ChunkSize)
	if file.prefixSize == int64(entry.Size) {
		availableCount = info.GetChunkCount()
	}
	for _, l := range recipients {
		l.session.UpdateLeg(func(_ time.Duration, end *engine.Leg) { end.Prefetch(l.getDeliveryID(entry.ID), info, availableCount) })
	}
}

func (f *callFiles) listPrefetchingLegsLocked(entry *catalog.Entry) (legs []*leg) {
	for _, l := range f.call.legs {
		if isRecipient(l.participant, entry) && l.deliveries.storeID != "" && l.state.IsConnected && l.state.Features.Has(wire.FeaturePrefetch) {
			legs = append(legs, l)
		}
	}
	return legs
}

// addArrivingLocked does nothing at a limit.
func (f *callFiles) addArrivingLocked(entry *catalog.Entry) {
	server := f.call.server
	if server.arrivingSize.Add(int64(entry.Size)) > maxArrivingTotalSize || len(f.arriving) == maxArrivingCount {
		server.arrivingSize.Add(-int64(entry.Size))
		return
	}
	file := &arrivingFile{entry: entry, content: make([]byte, entry.Size)}
	f.arriving[entry.ID] = file
	server.driver.AfterFunc(arrivalTimeout, func() {
		f.call.mutex.Lock()
		defer f.call.mutex.Unlock()
		f.dropArrivingLocked(file)
	})
}

// dropArrivingLocked frees file, which may be nil, and withdraws those of its prefetches that have not become transfers.
func (f *callFiles) dropArrivingLocked(file *arrivingFile) {
	if file == nil || file.content == nil {
		return
	}
	file.content = nil
	delete(f.arriving, file.entry.ID)
	f.call.server.arrivingSize.Add(-int64(file.entry.Size))
	for _, l := range f.call.listAllLegsLocked() {
		l.withdrawPrefetchesLocked(func(id wire.TransferID) bool { return id == l.getDeliveryID(file.entry.ID) })
	}
}

func (l *leg) withdrawPrefetchesLocked(shouldWithdraw func(wire.TransferID) bool) {
	l.session.UpdateLeg(func(_ time.Duration, end *engine.Leg) { end.WithdrawPrefetches(shouldWithdraw) })
}

// arrivingReader reads from the storage what an arrivingFile lacks.
type arrivingReader struct {
	files  *callFiles
	file   *arrivingFile
	stored io.ReaderAt
}

func (r *arrivingReader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	c := r.files.call
	c.mutex.Lock()
	content, prefixSize := r.file.content, r.file.prefixSize
	c.mutex.Unlock()
	if content != nil && offset+int64(len(buffer)) <= prefixSize {
		return bytes.NewReader(content[:prefixSize]).ReadAt(buffer, offset)
	}
	if r.stored == nil {
		stored, err := c.server.openStoredFile(catalog.FileKey{Call: r.files.key, ID: r.file.entry.ID})
		if err != nil {
			return 0, err
		}
		r.stored = stored
	}
	return r.stored.ReadAt(buffer, offset)
}
