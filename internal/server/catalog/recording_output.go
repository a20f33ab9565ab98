package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
)

const manifestName = "manifest.json"

// revisionPattern matches the creation time of the call, the number of segments, and a hash of their keys.
var revisionPattern = regexp.MustCompile(`^(\d{1,18})-\d{9}-[0-9a-f]{8}$`)

// Revision names the output of one set of a call's segments. The names of one call sort by age.
type Revision struct {
	Call CallKey
	Name string
}

// ParseRevision returns false unless name is that of a revision.
func ParseRevision(callID, name string) (revision Revision, isValid bool) {
	match := revisionPattern.FindStringSubmatch(name)
	if match == nil {
		return revision, false
	}
	createdAtMs, err := strconv.ParseInt(match[1], 10, 64)
	return Revision{CallKey{callID, createdAtMs}, name}, err == nil
}

func (r Revision) formatKey(name string) string {
	return r.Call.formatPrefix() + outputDirectory + r.Name + "/" + name
}

// byteCounter is an io.Writer.
type byteCounter uint64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// AddMedia stores a file of revision, and sets the Path, Size and SHA256 of media. It calls write twice, because a bucket needs the digest first.
func (c *Catalog) AddMedia(ctx context.Context, revision Revision, media *RecordingMedia, write func(io.Writer) error) error {
	hash, size := sha256.New(), byteCounter(0)
	if err := write(io.MultiWriter(hash, &size)); err != nil {
		return err
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	media.Size, media.SHA256 = uint64(size), hex.EncodeToString(digest[:])
	media.Path = fmt.Sprint("/v1/calls/", revision.Call.ID, "/recording/", revision.Name, "/", media.Name)
	reader, writer := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		writer.CloseWithError(write(writer))
	}()
	err := c.bucket.CreateObject(ctx, revision.formatKey(media.Name), reader, int64(size), digest)
	reader.CloseWithError(io.ErrClosedPipe)
	if <-written; errors.Is(err, fs.ErrExist) {
		return c.describeStoredMedia(ctx, revision.formatKey(media.Name), media)
	}
	return err
}

// describeStoredMedia sets the Size and SHA256 of media to those of another node's file. Its processor may have rounded the mixed speech differently.
func (c *Catalog) describeStoredMedia(ctx context.Context, key string, media *RecordingMedia) error {
	size, err := c.bucket.GetObjectSize(ctx, key)
	if err != nil {
		return err
	}
	hash, entry := sha256.New(), &Entry{Key: key, Size: uint64(size)}
	_, err = io.Copy(hash, io.NewSectionReader(&blockReader{ctx: ctx, bucket: c.bucket, entry: entry}, 0, size))
	media.Size, media.SHA256 = entry.Size, hex.EncodeToString(hash.Sum(nil))
	return err
}

// AddManifest completes the revision of listing. It keeps the previous one, which a player may be reading, and deletes older ones.
func (c *Catalog) AddManifest(ctx context.Context, listing *RecordingListing, manifest *RecordingManifest) error {
	revision := listing.Revision
	encoded, err := json.Marshal(manifest)
	if err == nil {
		err = c.createOnce(ctx, revision.formatKey(manifestName), encoded)
	}
	if err != nil {
		return err
	}
	if err := c.DeleteOrphanedOutput(ctx, listing); err != nil {
		return err
	}
	keys, err := c.listKeys(ctx, revision.Call.formatPrefix()+outputDirectory)
	if err != nil {
		return err
	}
	var oldestKept string
	for _, key := range keys {
		if path.Base(key) == manifestName && key < revision.formatKey("") {
			oldestKept = path.Dir(key)
		}
	}
	return c.bucket.DeleteObjects(ctx, slices.DeleteFunc(keys, func(key string) bool { return key >= oldestKept }))
}

// DeleteOrphanedOutput follows an assembly of listing. If the recording has been deleted meanwhile, it deletes the output and fails with [fs.ErrNotExist].
func (c *Catalog) DeleteOrphanedOutput(ctx context.Context, listing *RecordingListing) error {
	if _, err := c.bucket.GetObjectSize(ctx, listing.live[0].key); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	keys, err := c.listKeys(ctx, listing.Revision.Call.formatPrefix()+outputDirectory)
	return errors.Join(fs.ErrNotExist, err, c.bucket.DeleteObjects(ctx, keys))
}

// ReadManifest fails with [fs.ErrNotExist] unless revision is complete.
func (c *Catalog) ReadManifest(ctx context.Context, revision Revision) (*RecordingManifest, error) {
	encoded, err := c.readObject(ctx, revision.formatKey(manifestName))
	if err != nil {
		return nil, err
	}
	manifest := new(RecordingManifest)
	return manifest, json.Unmarshal(encoded, manifest)
}

// OpenMedia is [Catalog.OpenFile] for the file of revision with name.
func (c *Catalog) OpenMedia(ctx context.Context, revision Revision, name string) (*Entry, *io.SectionReader, error) {
	manifest, err := c.ReadManifest(ctx, revision)
	if err != nil {
		return nil, nil, wrapReadError(err)
	}
	for _, track := range manifest.Tracks {
		for _, media := range track.Media {
			if media.Name == name {
				return c.openContent(ctx, &Entry{Name: name, MIMEType: media.MIMEType, Size: media.Size, SHA256: media.SHA256, Key: revision.formatKey(name)})
			}
		}
	}
	return nil, nil, fs.ErrNotExist
}
