package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/wire"
)

// PendingTimeline stands for a timeline that an SFU has yet to store.
var PendingTimeline = &Segment{writerID: "pending"}

// AddTimeline precedes the AddLiveSegment with the same number. A writer has a timeline for its first segment, and may omit others.
func (c *Catalog) AddTimeline(ctx context.Context, call CallKey, writerID string, number int, content []byte) error {
	return c.addWriterObject(ctx, call, timelineDirectory+writerID, number, content)
}

// ListTimelines omits those whose keys are in isRead. It returns the live segments of each writer without timelines, which is one of release 978e3fca.
func (c *Catalog) ListTimelines(ctx context.Context, call CallKey, isRead map[string]bool) (timelines []*Segment, err error) {
	// In this order, each listed segment's timeline is listed too.
	sizes, err := c.bucket.ListObjects(ctx, call.formatPrefix()+liveDirectory)
	if err != nil {
		return nil, err
	}
	timelineSizes, err := c.bucket.ListObjects(ctx, call.formatPrefix()+timelineDirectory)
	if err != nil {
		return nil, err
	}
	getWriterID := func(key string) string { return path.Base(path.Dir(key)) }
	hasTimelines := map[string]bool{}
	for key := range timelineSizes {
		hasTimelines[getWriterID(key)] = true
	}
	maps.DeleteFunc(sizes, func(key string, _ int64) bool { return hasTimelines[getWriterID(key)] })
	maps.Copy(sizes, timelineSizes)
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		if !isRead[key] {
			timelines = append(timelines, &Segment{key: key, Size: sizes[key], writerID: getWriterID(key)})
		}
	}
	return slices.DeleteFunc(timelines, (*Segment).isOversized), nil
}

// uploadedSegment is the uploadedFile of a recording's segment. Its original bytes are only in its chunks, which the transfer's end deletes.
type uploadedSegment struct{ *uploadedFile }

// Withhold keeps nothing, because no assembly reads a withheld file.
func (uploadedSegment) Withhold(wire.Epoch) (string, error) { return "", nil }

// Publish stores the result of UploadConfig.RedactSegment. Its key is its digest, so a replaced SFU's write changes no object.
func (s uploadedSegment) Publish(wire.Epoch) (key string, err error) {
	u, entry := s.uploads, s.uploads.BuildEntry(kindSegment, s.id, s.info)
	if known, err := u.catalog.readEntryAt(u.ctx, formatUploadedKey(u.config.Call, entry.ID)); err == nil {
		return known.Key, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", objectstore.WrapBucketError(err)
	}
	// Besides the reader's buffer, the original and the result are in memory.
	defer s.reserveMemory(3 * s.info.Size)()
	content, err := objectstore.ReadContent(s.File)
	if err != nil {
		return "", err
	}
	if content, err = u.config.RedactSegment(u.ctx, &Segment{SenderID: entry.Sender.ID, StoredAt: entry.StoredAt}, content); err != nil {
		return "", objectstore.WrapBucketError(err)
	}
	digest := sha256.Sum256(content)
	entry.Size, entry.SHA256 = uint64(len(content)), hex.EncodeToString(digest[:])
	entry.Key = u.config.Call.formatPrefix() + contentDirectory + entry.SHA256
	if err = u.catalog.createOnce(u.ctx, entry.Key, content); err == nil {
		err = u.catalog.AddEntry(u.ctx, u.config.Call, entry)
	}
	return entry.Key, objectstore.WrapBucketError(err)
}

func formatUploadedKey(call CallKey, id FileID) string {
	return call.formatPrefix() + uploadedDirectory + id.String() + entrySuffix
}
