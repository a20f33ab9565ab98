package simulation

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// chunkSize is the number of bytes that are really stored of each 64 KiB chunk.
	chunkSize = 128
	// maxChunkCount makes the largest file take a few seconds.
	maxChunkCount = 12
)

// sourceFile is a file that a user sends. None of its bytes is 0, so stored bytes differ from holes.
type sourceFile struct {
	id     wire.TransferID
	info   *wire.FileInfo
	sender *instance
	// content is what a read returns now. info describes it unless isEdited.
	content  []byte
	isEdited bool
	// isPromised is true once the sender's disk or the registry has the transfer.
	isPromised bool
	// wasStored is false if the user's call failed to store the transfer, so a later instance may lack the source.
	wasStored bool
}

func (s *session) getFile(id wire.TransferID) *sourceFile { return s.files[id-1] }

// sendFile offers a new file of size bytes.
func (i *instance) sendFile(size int) { i.offerFile(size, false) }

func (i *instance) offerFile(size int, isUrgent bool) {
	s := i.peer.session
	file := &sourceFile{id: wire.TransferID(len(s.files) + 1), sender: i, content: make([]byte, size)}
	for index := range file.content {
		file.content[index] = byte(i.simulator.Random.Uint32()) | 1
	}
	digest := sha256.Sum256(file.content)
	file.info = &wire.FileInfo{
		Name: fmt.Sprintf("file-%d.bin", file.id), Size: uint64(size), Digest: digest[:], ChunkSize: chunkSize,
		Metadata: make([]byte, s.config.metadataSize),
	}
	s.files = append(s.files, file)
	err := i.changeDurably(func(now time.Duration) error {
		return i.engine.SendFile(now, &wire.OutgoingFile{
			Id: uint64(file.id), File: file.info, Source: file.info.Name, Urgent: isUrgent,
		})
	})
	i.logf("USER sends transfer %d, error %v", file.id, err)
	if file.wasStored = err == nil; file.wasStored {
		file.recordOffer()
		i.recordProgress(file)
	}
}

func (f *sourceFile) recordOffer() {
	if !f.isPromised {
		f.isPromised = true
		f.sender.record.RecordOffer(f.id, int64(f.info.Size), int64(f.info.Size)*wire.ChunkSize/chunkSize)
	}
}

func (f *sourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

// editContent changes one byte of the source, or truncates it there.
func (f *sourceFile) editContent(sim *simulator) {
	if f.isEdited || len(f.content) == 0 {
		return
	}
	f.isEdited = true
	if index := sim.Random.IntN(len(f.content)); sim.drawBool(0.5) {
		f.content = f.content[:index]
	} else {
		f.content[index] ^= 0x80
	}
}

// listDurableChunks returns the chunks that would survive a power loss, whatever the store claims.
func (f *sourceFile) listDurableChunks(disk *memoryfs.Disk) wire.Ranges {
	synced, _ := disk.ReadDurable(chunkstore.FormatPartialName(f.id))
	var chunks wire.Ranges
	for index := range f.info.GetChunkCount() {
		start := int(index) * chunkSize
		if end := start + f.info.GetChunkLength(index); end <= len(synced) && !slices.Contains(synced[start:end], 0) {
			chunks = chunks.Add(index, index+1)
		}
	}
	return chunks
}

// hashReceivedFile returns the digest of the durable file under its final name, or nil if there is none.
func (f *sourceFile) hashReceivedFile() []byte {
	if s := f.sender.peer.session; s.call != nil {
		digest, err := calls.HashStoredFile(&bucket{objects: s.simulator.bucket.objects}, s.call.id, s.id, f.id)
		checkError(err)
		return digest
	}
	for _, disk := range f.sender.peer.getOtherPeer().disks {
		if content, found := disk.ReadDurable(outputDirectory[1:] + "/" + f.info.Name); found {
			digest := sha256.Sum256(content)
			return digest[:]
		}
	}
	return nil
}
