// Package backfill is the field device's part of a call's recording. It keeps the device's frames and speech in a
// bounded buffer until an SFU has stored them, and selects the rest for upload. It has no I/O, goroutines or clock.
package backfill

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// keyframeInterval is the length of a planned group, and so what an upload repeats at each end of a gap.
	keyframeInterval = time.Second
	// minGroupDuration limits the chunks of a camera whose frames are all keyframes.
	minGroupDuration = 900 * time.Millisecond
	// maxWriteDelay is how long a record stays in memory. With the write itself, it is what a crash loses.
	maxWriteDelay = 1250 * time.Millisecond
	// idleTimeout closes the group of a stream that has stopped.
	idleTimeout = 5 * time.Second
	// edgeTolerance is how much later the live stream may start, and how much earlier it may stop, without an upload.
	edgeTolerance = recording.MaxFrameGap
	// uploadDelay follows the settling of a group, or a failure. Late speech and an SFU's last segment are stored meanwhile.
	uploadDelay = 3 * time.Second
	// checkInterval separates two passes over the groups.
	checkInterval = 250 * time.Millisecond
)

// Output is the driver's disk. It performs the calls asynchronously and in order.
type Output interface {
	// WriteChunk stores data, which it may keep, under a new name. A crash must leave all of it or nothing.
	WriteChunk(name string, data []byte)
	DeleteChunk(name string)
	// StartUpload asks for the SHA-256 of the size bytes of the chunks of locator. See [ParseLocator].
	StartUpload(locator string, size int64)
}

// Config configures a Buffer.
type Config struct {
	Output Output
	// MaxSize is in bytes. A full buffer refuses new records.
	MaxSize int64
	// Source is that of this instance, with the device's estimate of ClockOrigin.
	Source recording.Source
}

// Buffer holds the records of this instance and of earlier ones.
type Buffer struct {
	config Config
	// sessionCreatedAtMs identifies the session of new groups, because a later one may have the same ID.
	sessionCreatedAtMs int64
	// groups is in the order of creation within each stream. size is the sum of their sizes.
	groups     []*group
	size       int64
	groupCount int64
	writers    []*writer
	// settledUntil is the highest recording.Status.SettledUs.
	settledUntil time.Duration
	uploads      []*upload
	uploadCount  uint64
	checkAt      time.Duration
	missingSize  int64
}

// New returns a buffer with the chunks names, which earlier instances have written.
func New(config Config, names []string) *Buffer {
	b := &Buffer{config: config}
	b.restoreGroups(names)
	return b
}

// SetSession follows each change of wire.PeerState.SessionCreatedAtMs. It deletes the groups of other sessions.
func (b *Buffer) SetSession(createdAtMs int64) {
	if createdAtMs != b.sessionCreatedAtMs {
		b.sessionCreatedAtMs = createdAtMs
		b.CloseGroups()
		b.deleteGroups(func(g *group) bool { return g.sessionCreatedAtMs != createdAtMs })
	}
}

// HandleStatus takes a status that is addressed to this instance.
func (b *Buffer) HandleStatus(status recording.Status) {
	if status.ClockOriginUs != 0 {
		b.config.Source.ClockOrigin = time.Duration(status.ClockOriginUs) * time.Microsecond
	}
	b.settledUntil = max(b.settledUntil, time.Duration(status.SettledUs)*time.Microsecond)
	for _, stored := range status.Stored {
		key := b.buildKey(recording.KindFrame, stored.Track)
		if stored.IsSpeech {
			key = b.buildKey(recording.KindSpeech, 0)
		}
		for _, g := range b.groups {
			if g.stream == key {
				g.markStored(time.Duration(stored.StartUs)*time.Microsecond, time.Duration(stored.EndUs)*time.Microsecond)
			}
		}
	}
}

// IsEmpty reports whether an SFU has everything that the buffer has had.
func (b *Buffer) IsEmpty() bool { return len(b.groups) == 0 }

// GetMissingSize returns the number of bytes that are known to need an upload.
func (b *Buffer) GetMissingSize() int64 { return b.missingSize }

// Advance writes, deletes and uploads what is due, and returns when it must be called again.
// isFinal is true if an SFU gets no more live media. canUpload is false until the session's identity is certain.
func (b *Buffer) Advance(now time.Duration, isFinal, canUpload bool) time.Duration {
	if b.IsEmpty() {
		b.missingSize = 0
		return clock.Never
	} else if now < b.checkAt {
		return b.checkAt
	}
	b.checkAt = now + checkInterval
	for _, w := range b.writers {
		b.advanceWriter(now, w)
	}
	b.deleteGroups(func(g *group) bool { return g.isStored() && g.upload == nil })
	b.missingSize = 0
	for _, g := range b.groups {
		isSettled := isFinal || g.end < b.settledUntil || g.stream.instance != b.config.Source.Instance || g.stream.kind == recording.KindPause
		if g.uploadAt == 0 && !g.isOpen && isSettled {
			g.uploadAt = now + uploadDelay
		}
		if g.upload != nil || g.isDue(now) {
			b.missingSize += g.size
		}
	}
	if canUpload {
		b.startUploads(now)
	}
	return b.checkAt
}

func (b *Buffer) deleteGroups(shouldDelete func(*group) bool) {
	b.groups = slices.DeleteFunc(b.groups, func(g *group) bool {
		if !shouldDelete(g) {
			return false
		}
		for _, name := range g.chunks {
			b.config.Output.DeleteChunk(name)
		}
		b.size -= g.size
		return true
	})
}

func (b *Buffer) buildKey(kind recording.Kind, track wire.TrackID) streamKey {
	return streamKey{instance: b.config.Source.Instance, kind: kind, track: track}
}
