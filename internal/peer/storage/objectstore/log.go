package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// recordLog is one instance's fenced view of a session's records. It is safe for concurrent
// use, but writes of records that supersede each other must not overlap.
type recordLog struct {
	// ctx ends when the instance closes the session.
	ctx    context.Context
	bucket Bucket
	// prefix is that of the session's objects.
	prefix     string
	startCount uint64
	isReplaced atomic.Bool

	// mutex protects the fields below. It is never held during a request.
	mutex        sync.Mutex
	nextSequence uint64
	index        recordIndex
	// garbage holds keys that no later instance can inherit, so that deleting them is safe at any time.
	garbage []string
}

func (l *recordLog) formatFenceKey(startCount uint64) string {
	return l.prefix + fencePrefix + strconv.FormatUint(startCount, 10)
}

func (l *recordLog) formatKey(r *record) string { return l.prefix + recordPrefix + r.formatName() }

// checkOwner succeeds only if the next instance will list every object that exists now.
func (l *recordLog) checkOwner() error {
	_, err := l.bucket.GetObjectSize(l.ctx, l.formatFenceKey(l.startCount+1))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return WrapBucketError(err)
	}
	l.isReplaced.Store(true)
	return store.ErrReplaced
}

// checkOpen fails, without a request, if the log is closed or known to be replaced.
func (l *recordLog) checkOpen() error {
	if l.ctx.Err() != nil {
		return fs.ErrClosed
	} else if l.isReplaced.Load() {
		return store.ErrReplaced
	}
	return nil
}

// appendRecord durably writes a record. After a failure, the next instance may still inherit it.
func (l *recordLog) appendRecord(r *record, content ...[]byte) error {
	if err := l.checkOpen(); err != nil {
		return err
	}
	l.mutex.Lock()
	r.startCount, r.sequence, r.size = l.startCount, l.nextSequence, countBytes(content)
	l.nextSequence++
	l.mutex.Unlock()
	// No other writer uses this key, so fs.ErrExist answers the repetition of a request that succeeded.
	if err := CreateObject(l.ctx, l.bucket, l.formatKey(r), content...); err != nil && !errors.Is(err, fs.ErrExist) {
		return WrapBucketError(err)
	}
	if err := l.checkOwner(); err != nil {
		return err
	}
	l.mutex.Lock()
	superseded := l.index.addRecord(r)
	l.mutex.Unlock()
	l.addGarbage(superseded)
	return nil
}

func (l *recordLog) readRecord(r *record) ([]byte, error) {
	content, err := ReadObject(l.ctx, l.bucket, l.formatKey(r), r.size)
	if err != nil {
		// A successor deletes records.
		return nil, cmp.Or(l.checkOwner(), WrapBucketError(err))
	}
	return content, nil
}

func (l *recordLog) listRecords(id wire.TransferID) []*record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.index[id])
}

// listStoredRecords returns, in order, the records in the bucket, including superseded and late ones.
func (l *recordLog) listStoredRecords() ([]*record, error) {
	prefix := l.prefix + recordPrefix
	sizes, err := l.bucket.ListObjects(l.ctx, prefix)
	var records []*record
	for key, size := range sizes {
		if r := parseRecord(key[len(prefix):], size); r != nil {
			records = append(records, r)
		}
	}
	slices.SortFunc(records, compareRecords)
	return records, WrapBucketError(err)
}

func (l *recordLog) addGarbage(records []*record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, r := range records {
		l.garbage = append(l.garbage, l.formatKey(r))
	}
}

// collectGarbage keeps the keys for its next call after a failure.
func (l *recordLog) collectGarbage() error {
	l.mutex.Lock()
	keys := l.garbage
	l.garbage = nil
	l.mutex.Unlock()
	if len(keys) == 0 {
		return nil
	}
	err := l.bucket.DeleteObjects(l.ctx, keys)
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.garbage = append(l.garbage, keys...)
	}
	return WrapBucketError(err)
}

// WrapBucketError makes transfers wait for the bucket without a timeout. It returns nil for nil.
func WrapBucketError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", store.ErrUnreadable, err)
}
