package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

// The keys of a recording, below the prefix of its call. docs/recording.md specifies them.
const (
	recordingDirectory = "recording/"
	liveDirectory      = recordingDirectory + "live/"
	uploadedDirectory  = recordingDirectory + "uploaded/"
	contentDirectory   = recordingDirectory + "content/"
	outputDirectory    = recordingDirectory + "output/"
	// timelineDirectory is needed only while uploads can arrive.
	timelineDirectory = internalPrefix + "timeline/"
	// deletedWriterDirectory has a tombstone for each writer of a deleted recording. It hides the segments that the writer stores later.
	deletedWriterDirectory = internalPrefix + "deleted-writers/"
)

// kindSegment is the [Entry.Kind] of a segment that a device has uploaded. Such an entry is in uploadedDirectory.
const kindSegment = "recording_segment"

// assemblyVersion is part of each revision. It must rise when the same segments give other bytes.
const assemblyVersion = 3

// AddLiveSegment stores the segment with number of one writer, who stores them in order from 0. It is safe to repeat.
func (c *Catalog) AddLiveSegment(ctx context.Context, call CallKey, writerID string, number int, content []byte) error {
	return c.addWriterObject(ctx, call, liveDirectory+writerID, number, content)
}

func (c *Catalog) addWriterObject(ctx context.Context, call CallKey, directory string, number int, content []byte) error {
	if number == 0 {
		if err := c.MarkOpen(ctx, call); err != nil {
			return err
		}
	}
	return c.createOnce(ctx, fmt.Sprintf("%s%s/%09d", call.formatPrefix(), directory, number), content)
}

// formatWriterTombstone returns "" unless key is that of a live segment.
func formatWriterTombstone(key string) string {
	call, rest, _ := parseCallKey(strings.TrimPrefix(key, callsPrefix))
	if name, isLive := strings.CutPrefix(rest, liveDirectory); isLive {
		return call.formatPrefix() + deletedWriterDirectory + path.Dir(name)
	}
	return ""
}

// hasWriterTombstone reports whether key is that of a live segment that was stored after the deletion of its recording.
func hasWriterTombstone(sortedKeys []string, key string) bool {
	_, isFound := slices.BinarySearch(sortedKeys, formatWriterTombstone(key))
	return isFound
}

// Segment locates a segment of a recording.
type Segment struct {
	key  string
	Size int64
	// SenderID and StoredAt are those of an uploaded one.
	SenderID string
	StoredAt time.Time
	// writerID and number are those of a live one.
	writerID string
	number   int
}

// IsUploaded is false for a segment that an SFU has written.
func (s *Segment) IsUploaded() bool { return s.writerID == "" }

// GetKey returns that of the content in the bucket.
func (s *Segment) GetKey() string { return s.key }

func (s *Segment) isOversized() bool { return s.Size > recording.MaxSegmentSize }

// Follows reports whether the frames of s may refer to those of previous.
func (s *Segment) Follows(previous *Segment) bool {
	return !s.IsUploaded() && s.writerID == previous.writerID && s.number == previous.number+1
}

// RecordingListing is the state of one call's recording.
type RecordingListing struct {
	Revision     Revision
	live         []*Segment
	uploadedKeys []string
}

// ListRecording fails with [fs.ErrNotExist] if no SFU has stored a segment of call. A CreatedAtMs of 0 selects the newest call with the ID that has one.
func (c *Catalog) ListRecording(ctx context.Context, call CallKey) (*RecordingListing, error) {
	sizes, err := c.bucket.ListObjects(ctx, callsPrefix+call.ID+"/")
	if err != nil {
		return nil, err
	}
	keys, selected := slices.Sorted(maps.Keys(sizes)), CallKey{ID: call.ID}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return hasWriterTombstone(keys, key) })
	for _, key := range keys {
		owner, rest, err := parseCallKey(key[len(callsPrefix):])
		if err == nil && strings.HasPrefix(rest, liveDirectory) && (call.CreatedAtMs == 0 || owner == call) {
			selected.CreatedAtMs = max(selected.CreatedAtMs, owner.CreatedAtMs)
		}
	}
	listing, hash := &RecordingListing{}, sha256.New()
	for _, key := range keys {
		if name, isLive := strings.CutPrefix(key, selected.formatPrefix()+liveDirectory); isLive {
			writerID, numberText, _ := strings.Cut(name, "/")
			number, _ := strconv.Atoi(numberText) // A foreign object is not a valid segment either.
			listing.live = append(listing.live, &Segment{key: key, Size: sizes[key], writerID: writerID, number: number})
		} else if strings.HasPrefix(key, selected.formatPrefix()+uploadedDirectory) {
			listing.uploadedKeys = append(listing.uploadedKeys, key)
		} else {
			continue
		}
		hash.Write(fmt.Appendln(nil, assemblyVersion, key))
	}
	if len(listing.live) == 0 {
		return nil, fs.ErrNotExist
	}
	listing.Revision = Revision{selected, fmt.Sprintf("%d-%09d-%.4x", selected.CreatedAtMs, len(listing.live)+len(listing.uploadedKeys), hash.Sum(nil))}
	return listing, nil
}

// readEntriesAt omits the keys that have been deleted since their listing.
func (c *Catalog) readEntriesAt(ctx context.Context, keys []string) ([]*Entry, error) {
	entries := make([]*Entry, len(keys))
	err := runForEach(ctx, keys, func(ctx context.Context, index int) (err error) {
		entries[index], err = c.readEntryAt(ctx, keys[index])
		return err
	})
	return slices.DeleteFunc(entries, func(entry *Entry) bool { return entry == nil }), err
}

// ListSegments returns the live segments, each writer's in order, and then the uploaded ones.
func (c *Catalog) ListSegments(ctx context.Context, listing *RecordingListing) ([]*Segment, error) {
	entries, err := c.readEntriesAt(ctx, listing.uploadedKeys)
	segments := slices.Clone(listing.live)
	for _, entry := range entries {
		segments = append(segments, &Segment{key: entry.Key, Size: int64(entry.Size), SenderID: entry.Sender.ID, StoredAt: entry.StoredAt})
	}
	return slices.DeleteFunc(segments, (*Segment).isOversized), err
}

// ReadSegment returns the whole content.
func (c *Catalog) ReadSegment(ctx context.Context, segment *Segment) ([]byte, error) {
	return objectstore.ReadObject(ctx, c.bucket, segment.key, segment.Size)
}

// DeleteRecordings deletes the segments and the output of every call that has had callID, and returns the number of those that had any.
func (c *Catalog) DeleteRecordings(ctx context.Context, callID string) (callCount int, err error) {
	keys, err := c.listKeys(ctx, callsPrefix+callID+"/")
	var uploadedKeys []string
	calls, tombstones := map[CallKey]bool{}, map[string]bool{}
	keys = slices.DeleteFunc(keys, func(key string) bool {
		call, rest, _ := parseCallKey(key[len(callsPrefix):])
		if strings.HasPrefix(rest, uploadedDirectory) {
			uploadedKeys = append(uploadedKeys, key)
		}
		isRecording := strings.HasPrefix(rest, recordingDirectory)
		if isRecording {
			calls[call], tombstones[formatWriterTombstone(key)] = true, true
		}
		return !isRecording && !strings.HasPrefix(rest, timelineDirectory)
	})
	entries, readErr := c.readEntriesAt(ctx, uploadedKeys)
	var contentKeys []string
	for _, entry := range entries {
		contentKeys = append(contentKeys, entry.Key)
	}
	// Only its entry leads a repetition to an uploaded segment.
	if err = errors.Join(err, readErr); err == nil {
		err = c.bucket.DeleteObjects(ctx, contentKeys)
	}
	if err == nil {
		err = c.bucket.DeleteObjects(ctx, keys)
	}
	// A full bucket has space for the tombstones only afterwards.
	for key := range tombstones {
		if err == nil && key != "" {
			err = c.createOnce(ctx, key, []byte("deleted"))
		}
	}
	return len(calls), err
}
