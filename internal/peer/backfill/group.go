package backfill

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// streamKey names the frames of a track, the speech, or with recording.KindPause the spans of both kinds.
type streamKey struct {
	instance uint64
	kind     recording.Kind
	track    wire.TrackID
}

// group is the unit of deletion and upload: consecutive records of one stream that need no others.
// It is stored as chunks, each of which is a valid segment.
type group struct {
	sessionCreatedAtMs int64
	stream             streamKey
	index              int64
	chunks             []string
	// size includes the records that are not written yet.
	size   int64
	isOpen bool
	// An SFU must store the capture times from start to end, and has stored those up to storedUntil.
	// All are 0 for a group of an earlier instance.
	start, end, storedUntil time.Duration
	// uploadAt is 0 while an SFU may still store the live records.
	uploadAt     time.Duration
	upload       *upload
	failureCount int
}

func (g *group) markStored(start, end time.Duration) {
	if start <= g.start {
		g.storedUntil = max(g.storedUntil, end)
	}
}

func (g *group) isStored() bool { return !g.isOpen && g.storedUntil != 0 && g.storedUntil >= g.end }

func (g *group) isDue(now time.Duration) bool {
	return g.upload == nil && g.uploadAt != 0 && now >= g.uploadAt
}

// The fields of a chunk's name, which are hexadecimal numbers. The names are the buffer's only index.
const (
	sessionField = iota
	instanceField
	groupIndexField
	chunkIndexField
	kindField
	trackField
	sizeField
	fieldCount
)

// buildChunkName pads the indexes, so that the names of an instance sort in the order of its groups and their chunks.
func (g *group) buildChunkName(size int) string {
	return fmt.Sprintf("%x-%x-%08x-%06x-%x-%x-%x",
		g.sessionCreatedAtMs, g.stream.instance, g.index, len(g.chunks), uint8(g.stream.kind), uint32(g.stream.track), size)
}

// IsChunkName reports whether name has the format of those that Output.WriteChunk gets.
func IsChunkName(name string) bool {
	_, isValid := parseChunkName(name)
	return isValid
}

func parseChunkName(name string) (fields [fieldCount]uint64, isValid bool) {
	texts := strings.Split(name, "-")
	if len(texts) != fieldCount {
		return fields, false
	}
	for index, text := range texts {
		var err error
		if fields[index], err = strconv.ParseUint(text, 16, 64); err != nil {
			return fields, false
		}
	}
	return fields, fields[sizeField] <= recording.MaxSegmentSize
}

// restoreGroups deletes each chunk that lacks an earlier one of its group. It ignores a name of another format.
func (b *Buffer) restoreGroups(names []string) {
	names = slices.Clone(names)
	slices.Sort(names)
	g := &group{}
	for _, name := range names {
		fields, isValid := parseChunkName(name)
		if !isValid {
			continue
		}
		key := streamKey{fields[instanceField], recording.Kind(fields[kindField]), wire.TrackID(fields[trackField])}
		if fields[chunkIndexField] == 0 {
			g = &group{sessionCreatedAtMs: int64(fields[sessionField]), stream: key, index: int64(fields[groupIndexField])}
			b.groups = append(b.groups, g)
		}
		if size := int64(fields[sizeField]); name == g.buildChunkName(int(size)) {
			g.chunks, g.size, b.size = append(g.chunks, name), g.size+size, b.size+size
		} else {
			b.config.Output.DeleteChunk(name)
		}
	}
}
