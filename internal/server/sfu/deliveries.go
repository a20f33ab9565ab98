package sfu

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// callFiles sends each stored file of a call to the other participants, as an ordinary transfer on their legs. Every
// assignment offers the whole catalog, and the registry answers the offers that it knows. The call's mutex protects the mutable fields.
type callFiles struct {
	call *call
	key  catalog.CallKey
	// rank orders the assignments in the bucket. Unlike their sequence, the call's version does not go back in a restore.
	rank uint64

	// entries holds the files of the newest listing.
	entries map[catalog.FileID]*catalog.Entry
	// isListing is true while a listing runs or waits. isOutdated is true if another must follow it.
	isListing, isOutdated bool
	// arriving holds the uploads that are sent on before they are stored.
	arriving map[catalog.FileID]*arrivingFile
}

// deliveryState is what one instance of a leg has offered.
type deliveryState struct {
	// storeID is that of the device, or "" until it is known.
	storeID   string
	isOffered map[catalog.FileID]bool
}

func newCallFiles(c *call, record *registry.Call) callFiles {
	return callFiles{call: c, key: catalog.CallKey{ID: record.Id, CreatedAtMs: record.CreatedAtMs}, rank: record.Version,
		arriving: map[catalog.FileID]*arrivingFile{}}
}

// maskID turns the ID of a file into that of its transfer to a store, and back. A participant's next device gets the file again.
func maskID(id uint64, storeID string) uint64 {
	digest := sha256.Sum256([]byte(storeID))
	return id ^ binary.BigEndian.Uint64(digest[:])
}

// getDeliveryID returns the ID of the transfer of file to the leg's device. It is called under the call's mutex.
func (l *leg) getDeliveryID(file catalog.FileID) wire.TransferID {
	return wire.TransferID(maskID(uint64(file), l.deliveries.storeID))
}

// trackDeviceLocked follows each change of l.state.
func (f *callFiles) trackDeviceLocked(l *leg) {
	if l.state.StoreID != l.deliveries.storeID && !f.call.isStandby {
		if l.deliveries.storeID != "" {
			l.withdrawPrefetchesLocked(func(wire.TransferID) bool { return true })
		}
		l.deliveries = deliveryState{l.state.StoreID, map[catalog.FileID]bool{}}
		f.requestListingLocked()
	}
}

func (f *callFiles) handleProgress(l *leg, progress transfer.Progress) {
	if progress.Outgoing || !progress.State.IsTerminal() {
		return
	}
	f.call.mutex.Lock()
	defer f.call.mutex.Unlock()
	if progress.State == wire.TransferState_TRANSFER_COMPLETED {
		f.requestListingLocked()
	} else {
		f.dropArrivingLocked(f.arriving[catalog.DeriveFileID(l.participant.SessionId, progress.ID)])
	}
}

func (f *callFiles) requestListingLocked() {
	if f.isOutdated = f.isListing; !f.isListing && f.call.server.storage.catalog != nil {
		f.isListing = true
		f.call.server.driver.StartTask(f.offerStoredFiles)
	}
}

func (f *callFiles) offerStoredFiles() {
	entries, err := f.loadEntries()
	c := f.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.legs) == 0 || c.hasMoved {
		f.isListing = false
		return
	}
	if err == nil {
		f.entries = map[catalog.FileID]*catalog.Entry{}
		for _, entry := range entries {
			f.entries[entry.ID] = entry
		}
		for _, l := range c.legs {
			err = errors.Join(err, l.offerFilesLocked(entries))
		}
		for _, entry := range entries {
			f.dropArrivingLocked(f.arriving[entry.ID])
		}
	}
	if err != nil {
		c.server.driver.AfterFunc(storageRetryInterval, func() { c.server.driver.StartTask(f.offerStoredFiles) })
	} else if f.isListing = false; f.isOutdated {
		f.requestListingLocked()
	}
}

// loadEntries reads only the entries that are new.
func (f *callFiles) loadEntries() (entries []*catalog.Entry, err error) {
	server := f.call.server
	if err := server.storage.checkAccess(); err != nil {
		return nil, err
	}
	files, err := server.storage.catalog.ListFiles(server.ctx, f.key)
	if err != nil {
		return nil, err
	}
	// Only the one running listing writes f.entries.
	added, err := server.storage.catalog.ReadEntries(server.ctx, slices.DeleteFunc(files, func(file catalog.FileKey) bool {
		known := f.entries[file.ID]
		if known != nil {
			entries = append(entries, known)
		}
		return known != nil
	}))
	return append(entries, added...), err
}

// offerFilesLocked fails while the leg is at its limit of unfinished transfers.
func (l *leg) offerFilesLocked(entries []*catalog.Entry) (err error) {
	if l.deliveries.storeID == "" {
		return nil
	}
	l.session.UpdateLeg(func(now time.Duration, end *engine.Leg) {
		for _, entry := range entries {
			if l.deliveries.isOffered[entry.ID] || !isRecipient(l.participant, entry) {
				continue
			}
			offerErr := end.SendFile(now, l.getDeliveryID(entry.ID), entry.BuildFileInfo())
			if errors.Is(offerErr, transfer.ErrTooManyTransfers) || errors.Is(offerErr, transfer.ErrWithdrawing) {
				err = offerErr
				return
			}
			l.deliveries.isOffered[entry.ID] = true
		}
	})
	return err
}

// isRecipient spares a technician's link the files of the technician before them.
func isRecipient(participant *registry.CallParticipant, entry *catalog.Entry) bool {
	return entry.Kind == catalog.KindFile && entry.Sender.ID != participant.Id &&
		(participant.Role.ReceivesVideo() || entry.Sender.Role != "field")
}

// openDelivery is the native.Config.OpenSource of the leg. It also serves the transfers that an earlier assignment has offered.
func (l *leg) openDelivery(locator string) (io.ReaderAt, error) {
	id, err := strconv.ParseUint(locator, 10, 64)
	server := l.call.server
	if err != nil || server.storage.catalog == nil {
		return nil, errNoStorage
	}
	file := catalog.FileKey{Call: l.call.files.key}
	l.call.mutex.Lock()
	l.session.ReadLeg(func(now time.Duration, end *engine.Leg) {
		file.ID = catalog.FileID(maskID(id, end.GetState(now).StoreID))
	})
	arriving := l.call.files.arriving[file.ID]
	l.call.mutex.Unlock()
	if arriving != nil {
		return &arrivingReader{files: &l.call.files, file: arriving}, nil
	}
	return server.openStoredFile(file)
}

func (s *Server) openStoredFile(file catalog.FileKey) (io.ReaderAt, error) {
	if err := s.storage.checkAccess(); err != nil {
		return nil, objectstore.WrapBucketError(err)
	}
	_, content, err := s.storage.catalog.OpenFile(s.ctx, file)
	if errors.Is(err, fs.ErrNotExist) {
		// Unlike a missing local file, a deleted one cannot return.
		return nil, transfer.ErrSourceMissing
	}
	return content, err
}
