// Package objectstore implements [store.Store] on a bucket, which instances on any machines can share.
// docs/object-storage.md specifies the keys and the fence.
//
// An instance takes a session over by creating the next fence object. It then lists the session's records, and
// writes its base record, which names those that it inherits. Every write is followed by a check that the next
// fence object does not exist. So a successor inherits every acknowledged record, and no record that arrives later.
package objectstore

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	metadataPrefix = ".galewright/v1/"
	fencePrefix    = "instances/"
	recordPrefix   = "records/"
	// maxTakeoverAttemptCount bounds the retries after losing a race to other instances.
	maxTakeoverAttemptCount = 100
)

// Store keeps sessions and received files in one bucket.
type Store struct {
	bucket  Bucket
	options Options
}

// Options are for a store that only this program's engine uses.
type Options struct {
	// Rank, unless it is 0, orders the instances, so that one which starts late cannot replace its successor.
	// OpenSession fails with [store.ErrReplaced] once a store with a higher rank has opened the session.
	Rank uint64
	// RetainsChunks saves the copy of each written chunk. The caller must never modify one.
	RetainsChunks bool
}

var _ store.Store = (*Store)(nil)

// New returns a store in bucket, which must have passed [CheckBucket].
func New(bucket Bucket) *Store { return &Store{bucket: bucket} }

// NewWithOptions is [New] with options.
func NewWithOptions(bucket Bucket, options Options) *Store { return &Store{bucket, options} }

// OpenSession implements [store.Store].
func (s *Store) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", role, sessionID))
	ctx, cancel := context.WithCancel(context.Background())
	opened := &session{
		id: sessionID, retainsChunks: s.options.RetainsChunks, cancel: cancel, transfers: map[wire.TransferID]*transferFence{},
		log: &recordLog{
			ctx: ctx, bucket: s.bucket, prefix: fmt.Sprintf("%ssessions/%x/", metadataPrefix, digest[:16]), index: recordIndex{},
		},
	}
	var err error
	if opened.storeID, err = opened.log.createFence(s.options.Rank); err == nil {
		opened.endedAt, err = opened.log.inheritRecords()
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("objectstore: open session %q: %w", sessionID, err)
	}
	return opened, nil
}

// createFence sets l.startCount. Each fence object holds rank or, if that is 0, the store ID.
func (l *recordLog) createFence(rank uint64) (storeID string, err error) {
	for range maxTakeoverAttemptCount {
		newest, err := l.findNewestStartCount()
		if err != nil {
			return "", WrapBucketError(err)
		}
		id, err := l.readStoreID(newest)
		if rank != 0 {
			if newestRank, _ := strconv.ParseUint(string(id), 10, 64); newestRank > rank { // A store ID counts as 0.
				break
			}
			id = strconv.AppendUint(nil, rank, 10)
		}
		if l.startCount = newest + 1; err == nil {
			err = CreateObject(l.ctx, l.bucket, l.formatFenceKey(l.startCount), id)
		}
		if !errors.Is(err, fs.ErrExist) {
			return string(id), WrapBucketError(err)
		}
	}
	return "", store.ErrReplaced
}

// findNewestStartCount also counts records, because a lifecycle rule deletes their fence
// before them. An instance with their start count would take them for its own.
func (l *recordLog) findNewestStartCount() (newest uint64, err error) {
	sizes, err := l.bucket.ListObjects(l.ctx, l.prefix)
	for key := range sizes {
		number, _, _ := strings.Cut(path.Base(key), ".")
		startCount, _ := strconv.ParseUint(number, 10, 64) // Another key counts as 0.
		newest = max(newest, startCount)
	}
	return newest, err
}

// readStoreID returns the content of the fence of startCount, or a new ID if that fence does not exist.
func (l *recordLog) readStoreID(startCount uint64) ([]byte, error) {
	key := l.formatFenceKey(startCount)
	size, err := l.bucket.GetObjectSize(l.ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return []byte(rand.Text()), nil
	} else if err != nil {
		return nil, err
	}
	return ReadObject(l.ctx, l.bucket, key, size)
}

// inheritRecords fills l.index and writes the base record. It returns the time at which
// the previous instance saw the session end, or the zero time.
func (l *recordLog) inheritRecords() (endedAt time.Time, err error) {
	stored, err := l.listStoredRecords()
	if err != nil {
		return endedAt, err
	}
	stored = slices.DeleteFunc(stored, func(r *record) bool { return r.startCount >= l.startCount })
	previous, err := l.loadPreviousIndex(stored)
	if err != nil {
		return endedAt, err
	}
	if ended := findRecord(previous[0], kindEnded); ended != nil {
		content, err := l.readRecord(ended)
		if err != nil {
			return endedAt, err
		}
		if endedAt.UnmarshalText(content) == nil && time.Since(endedAt) > store.EndedRetention {
			previous, endedAt = nil, time.Time{}
		}
	}
	var names []byte
	inherited := map[*record]bool{}
	for id, records := range previous {
		for _, r := range records {
			if r.kind != kindBase && r.kind != kindEnded && r.kind != kindRemoved {
				l.index[id], inherited[r] = append(l.index[id], r), true
				names = fmt.Appendln(names, r.formatName())
			}
		}
	}
	if err := l.appendRecord(&record{kind: kindBase}, names); err != nil {
		return endedAt, err
	}
	l.addGarbage(slices.DeleteFunc(stored, func(r *record) bool { return inherited[r] }))
	return endedAt, nil
}

// loadPreviousIndex returns the index of the last instance that has a base record among stored.
func (l *recordLog) loadPreviousIndex(stored []*record) (recordIndex, error) {
	base := findRecord(stored, kindBase)
	if base == nil {
		return nil, nil
	}
	content, err := l.readRecord(base)
	if err != nil {
		return nil, err
	}
	isInherited := map[string]bool{}
	for name := range strings.FieldsSeq(string(content)) {
		isInherited[name] = true
	}
	index := recordIndex{}
	for _, r := range stored {
		if r.startCount == base.startCount || isInherited[r.formatName()] {
			index.addRecord(r)
		}
	}
	return index, nil
}
