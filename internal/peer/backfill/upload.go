package backfill

import (
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

const (
	locatorPrefix = "recording:"
	fileName      = "backfill.gwr"
	// An upload of several groups ends at either limit. The second bounds the locator, which the device's state holds.
	maxUploadSize       = recording.MaxSegmentSize / 2
	maxUploadChunkCount = 64
	// maxFailureCount failed uploads delete a group.
	maxFailureCount = 3
)

// upload is a transfer of groups of one stream. Each stream has one at a time.
type upload struct {
	stream  streamKey
	locator string
	size    int64
	// id is 0 until the offer.
	id wire.TransferID
}

// ParseLocator returns the chunks whose concatenation is the content of an upload, or nil if locator is that of another file.
func ParseLocator(locator string) (names []string) {
	if list, isUpload := strings.CutPrefix(locator, locatorPrefix); isUpload {
		names = strings.Split(list, ",")
	}
	for _, name := range names {
		if _, isValid := parseChunkName(name); !isValid {
			return nil
		}
	}
	return names
}

// IsUpload reports whether file is that of a result of [Buffer.BuildOffer].
func IsUpload(file *wire.FileInfo) bool {
	return file.GetMimeType() == recording.MIMEType && file.GetName() == fileName
}

// ResumeUpload takes an unfinished transfer of an earlier instance, and ignores it unless it is an upload.
func (b *Buffer) ResumeUpload(outgoing *wire.OutgoingFile) {
	names, resumed := ParseLocator(outgoing.Source), &upload{id: wire.TransferID(outgoing.Id)}
	for _, g := range b.groups {
		if len(g.chunks) > 0 && slices.Contains(names, g.chunks[0]) {
			g.upload, resumed.stream = resumed, g.stream
		}
	}
	if names != nil {
		b.uploads = append(b.uploads, resumed)
	}
}

func (b *Buffer) startUploads(now time.Duration) {
	for index, g := range b.groups {
		if g.isDue(now) && !slices.ContainsFunc(b.uploads, func(other *upload) bool { return other.stream == g.stream }) {
			b.startUpload(now, b.groups[index:])
		}
	}
}

// startUpload takes the first of groups and later ones of its stream. A group that has failed goes alone, in case it was the cause.
func (b *Buffer) startUpload(now time.Duration, groups []*group) {
	started := &upload{stream: groups[0].stream}
	var names []string
	for index, g := range groups {
		if g.stream != started.stream || !g.isDue(now) {
			continue
		}
		isFull := started.size+g.size > maxUploadSize || len(names)+len(g.chunks) > maxUploadChunkCount
		if index > 0 && (isFull || groups[0].failureCount+g.failureCount > 0) {
			break
		}
		g.upload, started.size, names = started, started.size+g.size, append(names, g.chunks...)
	}
	started.locator, b.uploads = locatorPrefix+strings.Join(names, ","), append(b.uploads, started)
	b.config.Output.StartUpload(started.locator, started.size)
}

// BuildOffer takes the answer to Output.StartUpload, and returns nil if that is unknown. HandleOutcome must follow any other result.
func (b *Buffer) BuildOffer(locator string, digest []byte) *wire.OutgoingFile {
	index := slices.IndexFunc(b.uploads, func(started *upload) bool { return started.locator == locator && started.id == 0 })
	if index < 0 {
		return nil
	}
	// The instance's ID is random, and so is each sum.
	offered := b.uploads[index]
	b.uploadCount++
	offered.id = wire.TransferID((b.config.Source.Instance + 2*b.uploadCount) | 1)
	return &wire.OutgoingFile{Id: uint64(offered.id), Source: locator, File: &wire.FileInfo{
		Name: fileName, MimeType: recording.MIMEType, Size: uint64(offered.size), ChunkSize: wire.ChunkSize, Digest: digest,
	}}
}

// HandleOutcome ends the upload id. outcome is NO_TRANSFER_STATE if the engine cannot take it yet, which is no failure.
func (b *Buffer) HandleOutcome(now time.Duration, id wire.TransferID, outcome wire.TransferState) {
	b.uploads = slices.DeleteFunc(b.uploads, func(ended *upload) bool { return ended.id == id })
	b.deleteGroups(func(g *group) bool {
		if g.upload == nil || g.upload.id != id {
			return false
		}
		if g.upload, g.uploadAt = nil, now+uploadDelay; outcome.IsTerminal() {
			g.failureCount++
		}
		return outcome == wire.TransferState_TRANSFER_COMPLETED || g.failureCount == maxFailureCount
	})
	b.checkAt = now
}
