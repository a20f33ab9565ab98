package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// UploadConfig describes the receiver of one participant's files.
type UploadConfig struct {
	Call      CallKey
	SessionID string
	Sender    Sender
	// Rank is that of objectstore.Options.
	Rank uint64
	// CheckAccess precedes the first request, and holds the transfers while it fails.
	CheckAccess func() error
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
	// RedactSegment returns what may be stored of the content of a recording's segment, which is not larger.
	RedactSegment func(ctx context.Context, upload *Segment, content []byte) ([]byte, error)
}

// Uploads has the methods of a store.Session for incoming files. It takes the fence when a transfer first needs
// the bucket, so no call waits for the bucket, and one without files sends it no request.
type Uploads struct {
	catalog *Catalog
	config  UploadConfig
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// mutex protects session, which is nil until it has been opened.
	mutex   sync.Mutex
	session store.Session
}

// NewUploads sends no request.
func (c *Catalog) NewUploads(config UploadConfig) *Uploads {
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Uploads{catalog: c, config: config, ctx: ctx, cancel: cancel}
}

func (u *Uploads) openSession() (_ store.Session, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.session != nil {
		return u.session, nil
	}
	if err = u.config.CheckAccess(); err == nil {
		err = u.catalog.MarkOpen(u.ctx, u.config.Call)
	}
	if err != nil {
		return nil, objectstore.WrapBucketError(err)
	}
	bucket := callBucket{u.catalog.bucket, u.ctx, u.config.Call.formatPrefix()}
	// Without the call's ID, the longest key has less than the 1,024 bytes that S3 allows.
	name := strings.TrimPrefix(u.config.SessionID, u.config.Call.ID+".")
	u.session, err = objectstore.NewWithOptions(bucket, objectstore.Options{Rank: u.config.Rank, RetainsChunks: true}).OpenSession(name, wire.Role_NO_ROLE)
	return u.session, err
}

// OpenFile is that of store.Session.
func (u *Uploads) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	session, err := u.openSession()
	if err == nil {
		// A replaced SFU would not report the chunks that its successor has stored.
		err = objectstore.CheckOwner(session)
	}
	if err != nil {
		return nil, nil, err
	}
	file, durable, err := session.OpenFile(epoch, id, info)
	if uploaded := (&uploadedFile{file, u, id, info}); info.MimeType == recording.MIMEType {
		file = uploadedSegment{uploaded}
	} else {
		file = uploaded
	}
	return file, durable, err
}

// RemoveFile is that of store.Session.
func (u *Uploads) RemoveFile(id wire.TransferID) error {
	session, err := u.openSession()
	if err != nil {
		return err
	}
	return session.RemoveFile(id)
}

// MarkEnded is that of store.Session. If no transfer has needed the bucket, it leaves the rest to [Catalog.DeleteExpiredData].
func (u *Uploads) MarkEnded() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.session == nil {
		return nil
	}
	return u.session.MarkEnded()
}

// Close cancels running requests, and makes further ones fail.
func (u *Uploads) Close() error {
	u.cancel()
	return nil
}

// uploadedFile lists its file before it reports the publication, so every completed transfer has an entry.
type uploadedFile struct {
	store.File
	uploads *Uploads
	id      wire.TransferID
	info    *wire.FileInfo
}

// reserveReadBuffer waits for the memory with which the whole file is read.
func (f *uploadedFile) reserveReadBuffer() (release func()) {
	return f.reserveMemory(min(f.info.Size, objectstore.MaxReadBufferSize))
}

func (f *uploadedFile) reserveMemory(requestedSize uint64) (release func()) {
	size, buffers := int64(min(requestedSize, maxReadBufferTotal)), f.uploads.catalog.readBuffers
	if buffers.Acquire(f.uploads.ctx, size) != nil {
		// The next request fails too.
		return func() {}
	}
	return func() { buffers.Release(size) }
}

func (f *uploadedFile) Verify() error {
	defer f.reserveReadBuffer()()
	return f.File.Verify()
}

func (f *uploadedFile) Withhold(epoch wire.Epoch) (string, error) {
	return store.Withhold(f.File, epoch)
}

func (f *uploadedFile) Publish(epoch wire.Epoch) (key string, err error) {
	defer f.reserveReadBuffer()()
	u := f.uploads
	if key, err = f.File.Publish(epoch); err != nil {
		return "", err
	}
	entry := u.BuildEntry(KindFile, f.id, f.info)
	entry.Key = key
	return key, objectstore.WrapBucketError(u.catalog.AddEntry(u.ctx, u.config.Call, entry))
}

// BuildEntry returns the entry of the upload id, without its Key.
func (u *Uploads) BuildEntry(kind string, id wire.TransferID, info *wire.FileInfo) *Entry {
	return &Entry{
		ID: DeriveFileID(u.config.SessionID, id), Kind: kind, CallID: u.config.Call.ID,
		Name: info.Name, Directory: info.Directory, OriginalName: info.OriginalName, MIMEType: info.MimeType,
		Metadata: info.Metadata, Size: info.Size, SHA256: hex.EncodeToString(info.Digest),
		Sender: u.config.Sender, SessionID: u.config.SessionID, StoredAt: u.config.GetWallTime().UTC().Truncate(time.Millisecond),
	}
}

// callBucket is the part of a bucket below prefix. Its requests end with ctx, and its locations are keys of the whole bucket.
type callBucket struct {
	bucket objectstore.Bucket
	ctx    context.Context
	prefix string
}

func (b callBucket) FormatLocation(key string) string { return b.prefix + key }

func (b callBucket) CreateObject(_ context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	return b.bucket.CreateObject(b.ctx, b.prefix+key, content, size, digest)
}

func (b callBucket) ReadObject(_ context.Context, key string, offset int64, buffer []byte) error {
	return b.bucket.ReadObject(b.ctx, b.prefix+key, offset, buffer)
}

func (b callBucket) GetObjectSize(_ context.Context, key string) (int64, error) {
	return b.bucket.GetObjectSize(b.ctx, b.prefix+key)
}

func (b callBucket) ListObjects(_ context.Context, prefix string) (map[string]int64, error) {
	listed, err := b.bucket.ListObjects(b.ctx, b.prefix+prefix)
	sizes := make(map[string]int64, len(listed))
	for key, size := range listed {
		sizes[key[len(b.prefix):]] = size
	}
	return sizes, err
}

func (b callBucket) DeleteObjects(_ context.Context, keys []string) error {
	prefixed := make([]string, len(keys))
	for index, key := range keys {
		prefixed[index] = b.prefix + key
	}
	return b.bucket.DeleteObjects(b.ctx, prefixed)
}
