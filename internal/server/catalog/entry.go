package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/wire"
)

const (
	entryDirectory               = "catalog/"
	entrySuffix, tombstoneSuffix = ".json", ".deleted"
	maxConcurrentEntryRequests   = 16
)

// KindFile is the [Entry.Kind] of a file that a participant has sent.
const KindFile = "file"

// FileID identifies a file within its call. Its text is 16 hexadecimal digits.
type FileID uint64

// DeriveFileID returns the ID of the file that a transfer stores.
func DeriveFileID(sessionID string, transfer wire.TransferID) FileID {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", sessionID, uint64(transfer)))
	return FileID(binary.BigEndian.Uint64(digest[:]))
}

func (id FileID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id FileID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *FileID) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(string(text), 16, 64)
	if *id = FileID(number); err != nil || len(text) != len(id.String()) {
		return fmt.Errorf("the file ID is %.40q, expected 16 hexadecimal digits", text)
	}
	return nil
}

// Sender is the participant who has sent a file.
type Sender struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Role string `json:"role"`
}

// Entry describes a complete and verified file. It never changes.
type Entry struct {
	ID     FileID `json:"id"`
	Kind   string `json:"kind"`
	CallID string `json:"call_id"`
	// Name and Directory are safe, as in wire.FileInfo.
	Name         string    `json:"name"`
	Directory    string    `json:"directory,omitempty"`
	OriginalName string    `json:"original_name,omitempty"`
	MIMEType     string    `json:"mime_type,omitempty"`
	Metadata     []byte    `json:"metadata,omitempty"`
	Size         uint64    `json:"size"`
	SHA256       string    `json:"sha256"`
	Sender       Sender    `json:"sender"`
	SessionID    string    `json:"session_id"`
	StoredAt     time.Time `json:"stored_at"`
	// Key is that of the content in the bucket.
	Key string `json:"key"`
}

// CompareAge puts the older entry first.
func CompareAge(a, b *Entry) int {
	return cmp.Or(a.StoredAt.Compare(b.StoredAt), cmp.Compare(a.ID, b.ID))
}

// BuildFileInfo returns the offer with which the file is sent again.
func (e *Entry) BuildFileInfo() *wire.FileInfo {
	digest, _ := hex.DecodeString(e.SHA256) // wire.FileInfo.Validate refuses an incomplete one.
	return &wire.FileInfo{
		Name: e.Name, Directory: e.Directory, OriginalName: e.OriginalName, MimeType: e.MIMEType, Metadata: e.Metadata,
		Size: e.Size, Digest: digest, ChunkSize: wire.ChunkSize,
	}
}

// FileKey locates an entry.
type FileKey struct {
	Call CallKey
	ID   FileID
}

func (k FileKey) formatKey(suffix string) string {
	return k.Call.formatPrefix() + entryDirectory + k.ID.String() + suffix
}

// AddEntry lists a file of call whose content is stored, unless its ID has been listed before.
func (c *Catalog) AddEntry(ctx context.Context, call CallKey, entry *Entry) error {
	encoded, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	if entry.Kind == kindSegment {
		return c.createOnce(ctx, formatUploadedKey(call, entry.ID), encoded)
	}
	return c.createOnce(ctx, FileKey{call, entry.ID}.formatKey(entrySuffix), encoded)
}

// ListFiles returns the files of call, sorted by ID. A CreatedAtMs of 0 selects all calls that have had the ID.
func (c *Catalog) ListFiles(ctx context.Context, call CallKey) ([]FileKey, error) {
	prefix := call.formatPrefix() + entryDirectory
	if call.CreatedAtMs == 0 {
		prefix = callsPrefix + call.ID + "/"
	}
	sizes, err := c.bucket.ListObjects(ctx, prefix)
	var files []FileKey
	for key := range sizes {
		if file, isEntry := parseFileKey(key, entrySuffix); isEntry {
			if _, isDeleted := sizes[file.formatKey(tombstoneSuffix)]; !isDeleted {
				files = append(files, file)
			}
		}
	}
	slices.SortFunc(files, func(a, b FileKey) int { return cmp.Compare(a.ID, b.ID) })
	return files, err
}

// parseFileKey reverses [FileKey.formatKey].
func parseFileKey(key, suffix string) (file FileKey, isValid bool) {
	call, rest, err := parseCallKey(strings.TrimPrefix(key, callsPrefix))
	file.Call = call
	id := strings.TrimSuffix(strings.TrimPrefix(rest, entryDirectory), suffix)
	return file, err == nil && file.ID.UnmarshalText([]byte(id)) == nil && file.formatKey(suffix) == key
}

// ReadEntry fails with [fs.ErrNotExist] if file has no entry. It does not look for a tombstone, as ListFiles does.
func (c *Catalog) ReadEntry(ctx context.Context, file FileKey) (*Entry, error) {
	return c.readEntryAt(ctx, file.formatKey(entrySuffix))
}

func (c *Catalog) readEntryAt(ctx context.Context, key string) (*Entry, error) {
	encoded, err := c.readObject(ctx, key)
	if err != nil {
		return nil, err
	}
	entry := new(Entry)
	if err := json.Unmarshal(encoded, entry); err != nil {
		return nil, fmt.Errorf("catalog: entry %s: %w", key, err)
	}
	return entry, nil
}

// ReadEntries omits the files that have been deleted since their listing.
func (c *Catalog) ReadEntries(ctx context.Context, files []FileKey) ([]*Entry, error) {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = file.formatKey(entrySuffix)
	}
	return c.readEntriesAt(ctx, keys)
}

// DeleteFiles deletes the content and the entry of each of files. Its tombstone hides what a replaced SFU writes later.
func (c *Catalog) DeleteFiles(ctx context.Context, files []FileKey) error {
	return runForEach(ctx, files, func(ctx context.Context, index int) error {
		entry, err := c.ReadEntry(ctx, files[index])
		if err == nil {
			// A full bucket has space for the tombstone only afterwards.
			err = c.bucket.DeleteObjects(ctx, []string{entry.Key})
		}
		if err == nil {
			err = c.createOnce(ctx, files[index].formatKey(tombstoneSuffix), []byte(entry.Key))
		}
		if err == nil {
			err = c.bucket.DeleteObjects(ctx, []string{files[index].formatKey(entrySuffix)})
		}
		return err
	})
}

// DeleteWithheldFiles deletes the verified files of call that have no entry, and returns their number. Its call is that of [Catalog.ListFiles].
func (c *Catalog) DeleteWithheldFiles(ctx context.Context, call CallKey) (int, error) {
	keys, err := c.listKeys(ctx, callsPrefix+call.ID+"/")
	if err != nil {
		return 0, err
	}
	keys = slices.DeleteFunc(keys, func(key string) bool {
		owner, rest, err := parseCallKey(strings.TrimPrefix(key, callsPrefix))
		return err != nil || call.CreatedAtMs != 0 && owner != call || !strings.HasPrefix(rest, objectstore.WithheldDirectory+"/")
	})
	return len(keys), c.bucket.DeleteObjects(ctx, keys)
}

// runForEach calls request concurrently with each index of files, and ignores [fs.ErrNotExist].
func runForEach[Key any](ctx context.Context, files []Key, request func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEntryRequests)
	for index := range files {
		group.Go(func() error {
			if err := request(ctx, index); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Catalog) listKeys(ctx context.Context, prefix string) ([]string, error) {
	sizes, err := c.bucket.ListObjects(ctx, prefix)
	return slices.Sorted(maps.Keys(sizes)), err
}
