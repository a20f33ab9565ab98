package backfill

import (
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// writer collects the records of one stream of this instance.
type writer struct {
	stream streamKey
	// group is nil while the next record must begin one.
	group *group
	// unwritten is the group's next chunk, whose first record was added at unwrittenSince.
	unwritten      []byte
	unwrittenSince time.Duration
	// firstTime and lastTime are those of the group's records, and addedAt is when the last was added.
	firstTime, lastTime, addedAt time.Duration
	// keyframePlannedAt is 0 if the next plan must be that of a keyframe.
	keyframePlannedAt time.Duration
}

func (b *Buffer) getWriter(kind recording.Kind, track wire.TrackID) *writer {
	key := b.buildKey(kind, track)
	for _, w := range b.writers {
		if w.stream == key {
			return w
		}
	}
	b.writers = append(b.writers, &writer{stream: key})
	return b.writers[len(b.writers)-1]
}

// PlanKeyframe reports whether the picture of track at capturedAt must be encoded as a keyframe.
func (b *Buffer) PlanKeyframe(track wire.TrackID, capturedAt time.Duration) bool {
	w := b.getWriter(recording.KindFrame, track)
	isDue := w.keyframePlannedAt == 0 || capturedAt-w.keyframePlannedAt >= keyframeInterval
	if isDue {
		w.keyframePlannedAt = capturedAt
	}
	return isDue
}

// AddFrame returns false if the buffer is full, or lacks a frame that this one refers to.
func (b *Buffer) AddFrame(now time.Duration, frame wire.Frame) bool {
	record := recording.Record{Kind: recording.KindFrame, Codec: frame.Codec, Track: frame.Track, Time: frame.CapturedAt, Payload: frame.Payload}
	if frame.Keyframe {
		record.Flags = recording.FlagKeyframe
	}
	return b.addRecord(now, b.getWriter(record.Kind, record.Track), record, frame.Keyframe)
}

// AddSpeech adds a copy of packet, unless the buffer is full.
func (b *Buffer) AddSpeech(now time.Duration, packet wire.AudioPacket) {
	record := recording.Record{Kind: recording.KindSpeech, Time: packet.CapturedAt, Payload: packet.Payload}
	w := b.getWriter(record.Kind, 0)
	if record.Time-w.lastTime > recording.MaxFrameGap {
		// An SFU begins a new interval here, and no single one would cover the group.
		b.stopWriter(w)
	}
	b.addRecord(now, w, record, true)
}

// AddSpan adds a pause or a mute that no SFU may know of. It is always uploaded.
func (b *Buffer) AddSpan(now time.Duration, kind recording.Kind, start time.Duration) {
	w := b.getWriter(recording.KindPause, 0)
	w.lastTime = 0
	b.addRecord(now, w, recording.BuildSpan(kind, start, now), true)
	b.stopWriter(w)
}

// StopTrack follows a picture of track that is not added, so that the next added one is a keyframe.
func (b *Buffer) StopTrack(track wire.TrackID) { b.stopWriter(b.getWriter(recording.KindFrame, track)) }

// StopStreams is StopTrack for all streams of kind.
func (b *Buffer) StopStreams(kind recording.Kind) {
	for _, w := range b.writers {
		if w.stream.kind == kind {
			b.stopWriter(w)
		}
	}
}

// CloseGroups writes all records.
func (b *Buffer) CloseGroups() {
	for _, w := range b.writers {
		b.stopWriter(w)
	}
}

// addRecord may begin a group with record if isIndependent.
func (b *Buffer) addRecord(now time.Duration, w *writer, record recording.Record, isIndependent bool) bool {
	record.Time = max(record.Time.Truncate(time.Microsecond), w.lastTime+time.Microsecond)
	beginsGroup := isIndependent && (w.group == nil || record.Time-w.firstTime >= minGroupDuration)
	// Each chunk also has the magic and a record of recording.KindSource.
	maxAddedSize := int64(len(record.Payload) + 4*recording.RecordHeaderSize)
	if b.size+maxAddedSize > b.config.MaxSize || !beginsGroup && (w.group == nil || w.group.size+maxAddedSize > recording.MaxSegmentSize) {
		b.stopWriter(w)
		return false
	}
	if beginsGroup {
		b.beginGroup(w, record.Time)
	}
	previousSize := len(w.unwritten)
	if previousSize == 0 {
		w.unwritten, w.unwrittenSince = recording.AppendRecord(nil, b.config.Source.BuildRecord()), now
	}
	w.unwritten, w.lastTime, w.addedAt = recording.AppendRecord(w.unwritten, record), record.Time, now
	addedSize := int64(len(w.unwritten) - previousSize)
	w.group.end, w.group.size, b.size = record.Time, w.group.size+addedSize, b.size+addedSize
	return true
}

func (b *Buffer) beginGroup(w *writer, start time.Duration) {
	begun := &group{sessionCreatedAtMs: b.sessionCreatedAtMs, stream: w.stream, index: b.groupCount, isOpen: true, start: start}
	if w.group == nil {
		begun.start += edgeTolerance
	} else {
		b.closeGroup(w)
	}
	w.group, w.firstTime = begun, start
	b.groups, b.groupCount = append(b.groups, begun), b.groupCount+1
}

func (b *Buffer) advanceWriter(now time.Duration, w *writer) {
	if w.group != nil && now-w.addedAt >= idleTimeout {
		b.stopWriter(w)
	} else if now-w.unwrittenSince >= maxWriteDelay-checkInterval {
		b.writeChunk(w)
	}
}

func (b *Buffer) stopWriter(w *writer) {
	if w.keyframePlannedAt = 0; w.group != nil {
		w.group.end -= edgeTolerance
		b.closeGroup(w)
	}
}

func (b *Buffer) closeGroup(w *writer) {
	b.writeChunk(w)
	w.group.isOpen, w.group = false, nil
}

func (b *Buffer) writeChunk(w *writer) {
	if len(w.unwritten) > 0 {
		name := w.group.buildChunkName(len(w.unwritten))
		b.config.Output.WriteChunk(name, w.unwritten)
		w.group.chunks, w.unwritten = append(w.group.chunks, name), nil
	}
}
