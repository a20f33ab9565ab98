package objectstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// WithheldDirectory begins the key of each withheld file.
const WithheldDirectory = "withheld"

// maxKeyNumber limits the search for a free key. Only a session that reuses an ID can find the first one taken.
const maxKeyNumber = 1000

// Publish fails with [store.ErrDigestMismatch] if the bytes have changed since Verify.
func (f *file) Publish(epoch wire.Epoch) (string, error) {
	location, _, err := f.assembleOnce(epoch, kindPublishing)
	return location, err
}

// Withhold implements [store.Withholder].
func (f *file) Withhold(epoch wire.Epoch) (string, error) {
	location, decision, err := f.assembleOnce(epoch, kindWithholding)
	if err == nil && decision != kindWithholding {
		return "", store.ErrPublished
	}
	return location, err
}

// assembleOnce writes the file as one object. No fence can stop that write, so a fenced decision precedes
// it, which every instance follows. A replaced instance can then only write the same bytes under the same key.
func (f *file) assembleOnce(epoch wire.Epoch, proposal recordKind) (location string, decision recordKind, err error) {
	err = f.runAsWriter(func() (err error) {
		if err := store.AdvanceEpoch(&f.fence.epoch, epoch); err != nil {
			return err
		}
		if decision, err = f.decideDestination(proposal); err != nil {
			return err
		}
		var key []byte
		if stored := findRecord(f.listRecords(), kindLocation); stored != nil {
			key, err = f.log.readRecord(stored)
		} else if key, err = f.writeWholeObject(decision); err == nil {
			err = f.appendRecord(&record{kind: kindLocation}, key)
		}
		if err == nil {
			location = f.log.bucket.FormatLocation(string(key))
		}
		return err
	})
	return location, decision, err
}

func (f *file) decideDestination(proposal recordKind) (recordKind, error) {
	if decided := findRecord(f.listRecords(), kindPublishing, kindWithholding); decided != nil {
		return decided.kind, nil
	}
	if err := f.syncLocked(); err != nil {
		return "", err
	}
	if err := store.CheckComplete(f.info, f.durable); err != nil {
		return "", err
	}
	return proposal, f.appendRecord(&record{kind: proposal})
}

// writeWholeObject returns the first key that is free or already holds the file.
func (f *file) writeWholeObject(decision recordKind) ([]byte, error) {
	for number := 1; number <= maxKeyNumber; number++ {
		key := formatFileKey(decision, f.sessionID, f.id, number, f.info)
		// A refused creation would first upload the whole file.
		isEqual, err := compareObject(f.log.ctx, f.log.bucket, key, f.info)
		if errors.Is(err, fs.ErrNotExist) {
			// After fs.ErrExist, the caller's next attempt compares the object.
			return []byte(key), f.readContent(func(content io.Reader) error {
				return f.log.bucket.CreateObject(f.log.ctx, key, content, int64(f.info.Size), [sha256.Size]byte(f.info.Digest))
			})
		} else if err != nil || isEqual {
			return []byte(key), WrapBucketError(err)
		}
	}
	return nil, fmt.Errorf("objectstore: transfer %s already has %d files named %q", f.id, maxKeyNumber, f.info.Name)
}

// formatFileKey returns files/SESSION_ID/TRANSFER_ID/PATH for number 1 of a published file.
func formatFileKey(decision recordKind, sessionID string, id wire.TransferID, number int, info *wire.FileInfo) string {
	root, transfer := "files", id.String()
	if decision == kindWithholding {
		root = WithheldDirectory
	}
	if number > 1 {
		transfer += fmt.Sprint(".", number)
	}
	return path.Join(root, wire.SanitizeFileName(sessionID), transfer, info.GetPath())
}

// compareObject reports whether the object key has the size and digest of info.
func compareObject(ctx context.Context, bucket Bucket, key string, info *wire.FileInfo) (isEqual bool, err error) {
	size, err := bucket.GetObjectSize(ctx, key)
	if err != nil || uint64(size) != info.Size {
		return false, err
	}
	var extents []extent
	for offset := int64(0); offset < size; offset += maxExtentSize {
		extents = append(extents, extent{key, offset, min(maxExtentSize, size-offset)})
	}
	if err = readExtents(ctx, bucket, extents, info.Digest, discardContent); errors.Is(err, store.ErrDigestMismatch) {
		return false, nil
	}
	return err == nil, err
}

// IsPublished reports whether bucket holds the published file of a transfer now.
func IsPublished(ctx context.Context, bucket Bucket, sessionID string, id wire.TransferID, info *wire.FileInfo) (bool, error) {
	for number := 1; number <= maxKeyNumber; number++ {
		isEqual, err := compareObject(ctx, bucket, formatFileKey(kindPublishing, sessionID, id, number, info), info)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil || isEqual {
			return isEqual, err
		}
	}
	return false, nil
}
