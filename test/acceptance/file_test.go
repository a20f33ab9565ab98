package acceptance

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// File sizes in bytes. The field link carries about 300 kB/s beside video.
const (
	smallFileSize  = 300_001
	mediumFileSize = 1_500_001
	// endlessFileSize outlasts every test.
	endlessFileSize = 40_000_000
)

// file is one transfer of pseudo-random content.
type file struct {
	id               client.TransferID
	name             string
	sender, receiver *peer
	original         *io.SectionReader
	// current is what the sender reads now.
	current atomic.Pointer[io.SectionReader]
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.current.Load().ReadAt(buffer, offset)
}

// fileTable maps names to the files of a call. It survives crashes.
type fileTable struct{ byName sync.Map }

func (t *fileTable) openSource(name string) (io.ReaderAt, error) {
	if found, ok := t.byName.Load(name); ok {
		return found.(*file), nil
	}
	return nil, fs.ErrNotExist
}

func (p *peer) sendFile(name string, size int64) *file {
	return p.sendSource(client.Source{Name: name, Locator: name, Size: size})
}

func (p *peer) sendSource(source client.Source) *file {
	c, name, size := p.call, source.Name, source.Size
	f := &file{name: name, sender: p, receiver: c.expert, original: models.NewContent(c.id+name, size)}
	if p == c.expert {
		f.receiver = c.field
	}
	f.current.Store(f.original)
	c.files.byName.Store(name, f)
	var err error
	f.id, err = p.SendSource(source)
	require.NoError(c.t, err)
	return f
}

// getProgress returns what the instance last reported about f.
func (i *instance) getProgress(f *file) client.Progress {
	for _, progress := range slices.Backward(i.progress.listAll()) {
		if progress.ID == f.id {
			return progress
		}
	}
	return client.Progress{}
}

// readRecord returns the registry's record of the transfer.
func (f *file) readRecord() *wire.Transfer {
	c := f.sender.call
	transfers := c.inspectSession().State.Transfers
	index := slices.IndexFunc(transfers, func(record *wire.Transfer) bool { return record.Id == uint64(f.id) })
	require.GreaterOrEqual(c.t, index, 0, "index of %s in the registry", f.name)
	return transfers[index]
}

// waitForSave waits until the sender reports more saved bytes than now.
func (f *file) waitForSave() {
	t := f.sender.call.t
	t.Helper()
	savedBytes := max(f.sender.getProgress(f).SavedBytes, f.receiver.getProgress(f).SavedBytes)
	waitUntil(
		t, fmt.Sprint("more of ", f.name, " is saved"),
		func() bool { return f.sender.getProgress(f).SavedBytes > savedBytes },
	)
}

// waitForEnd returns the terminal state, on which both peers and the registry
// must agree. The file must be byte-identical if it completed, and absent if not.
func (f *file) waitForEnd() client.TransferState {
	t := f.sender.call.t
	t.Helper()
	waitUntil(t, fmt.Sprint("the transfer of ", f.name, " ends"), func() bool {
		return f.sender.getProgress(f).State.IsTerminal() && f.receiver.getProgress(f).State.IsTerminal()
	})
	state := client.TransferState(f.readRecord().State)
	for _, progress := range []client.Progress{f.sender.getProgress(f), f.receiver.getProgress(f)} {
		require.Equal(t, state, progress.State)
		require.Equal(
			t, state == client.TransferFailed, progress.Failure != "", "failure %q in state %s", progress.Failure,
			state,
		)
	}
	if path := filepath.Join(f.receiver.directory, f.name); state == client.TransferCompleted {
		requireContent(t, f.original, path)
	} else {
		require.NoFileExists(t, path)
	}
	return state
}

func (f *file) waitForCompletion() {
	t := f.sender.call.t
	t.Helper()
	require.Equal(t, client.TransferCompleted, f.waitForEnd(), f.sender.getProgress(f).Failure)
}

// listSentChunks returns the chunks of which any instance has sent a segment since the given time.
func (f *file) listSentChunks(since time.Time) (sent wire.Ranges) {
	for _, started := range f.sender.call.instances {
		for _, departure := range started.departures.listSince(since) {
			// A segment starts with the transfer ID and the chunk index.
			segment := departure.findRecord(packet.KindSegment)
			if segment != nil && binary.BigEndian.Uint64(segment) == uint64(f.id) {
				index := uint32(binary.BigEndian.Uint16(segment[8:]))
				sent = sent.Add(index, index+1)
			}
		}
	}
	return sent
}

func (f *file) listDurableChunks() wire.Ranges {
	return f.receiver.disk.ListDurableChunks(wire.TransferID(f.id))
}

func requireContent(t testing.TB, expected *io.SectionReader, path string) {
	t.Helper()
	actual, err := os.Open(path)
	require.NoError(t, err)
	defer actual.Close()
	require.Equal(
		t, computeDigest(t, io.NewSectionReader(expected, 0, expected.Size())), computeDigest(t, actual),
		"SHA-256 of %s", path,
	)
}

func computeDigest(t testing.TB, reader io.Reader) []byte {
	hash := sha256.New()
	_, err := io.Copy(hash, reader)
	require.NoError(t, err)
	return hash.Sum(nil)
}
