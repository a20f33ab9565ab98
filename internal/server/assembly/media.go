package assembly

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/assembly/container"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

const (
	maxPieceDuration = 2 * time.Second
	// maxPieceSize bounds the bytes that are parsed for a piece of several records, with those of other streams between them.
	maxPieceSize = 512 << 10
	// maxPendingSize bounds the records that wait for earlier ones. Only a device that repeats its uploads many times reaches it.
	maxPendingSize = 64 << 20
	// lastFrameDuration ends a file whose last sample is a frame.
	lastFrameDuration = 40 * time.Millisecond
)

// mediaFile produces the samples of one file.
type mediaFile struct {
	span
	// pieces is sorted by start.
	pieces []clippedPiece
	// speakers holds the IDs of the participants whose speech is in it.
	speakers []string
	// frameCount is that of the newest complete pass.
	frameCount int
	mixCache   mixCache
}

// clippedPiece has only the records within window.
type clippedPiece struct {
	piece
	window span
}

// timedRecord is a frame or a packet. Its Time is a Unix time.
type timedRecord struct {
	recording.Record
	participantID string
}

// newMediaFile returns nil if plan has neither a frame nor speech.
func newMediaFile(plan filePlan, speech []piece) *mediaFile {
	f := &mediaFile{span: span{never, 0}}
	addPiece := func(added piece, window span) bool {
		if added.end < window.start || added.start > window.end {
			return false
		}
		f.span = span{min(f.start, max(added.start, window.start)), max(f.end, min(added.end, window.end)+lastFrameDuration)}
		f.pieces = append(f.pieces, clippedPiece{piece: added, window: window})
		return true
	}
	var previousStart time.Duration
	for _, selected := range plan.runs {
		for _, frames := range selected.pieces {
			// A clock that steps back must not reorder frames, which refer to each other.
			frames.start = max(frames.start, previousStart)
			if addPiece(frames, span{0, selected.cutAt - 1}) {
				previousStart = frames.start
			}
		}
	}
	for _, packets := range speech {
		if addPiece(packets, plan.window) && !slices.Contains(f.speakers, packets.source.ParticipantID) {
			f.speakers = append(f.speakers, packets.source.ParticipantID)
		}
	}
	if len(f.pieces) == 0 {
		return nil
	}
	slices.Sort(f.speakers)
	slices.SortStableFunc(f.pieces, func(a, b clippedPiece) int { return cmp.Compare(a.start, b.start) })
	return f
}

// listRecords returns copies of the records that p selects, so that they do not hold content in memory.
func (p *clippedPiece) listRecords(content []byte) (records []timedRecord) {
	for record := range iterateRecords(p.segment, content[p.startOffset:p.endOffset], &p.source) {
		isSelected := record.Kind == p.kind && record.Track == p.track && record.source == p.source
		if record.Time += p.origin; isSelected && p.window.contains(record.Time) {
			record.Payload = bytes.Clone(record.Payload)
			records = append(records, timedRecord{record.Record, p.source.ParticipantID})
		}
	}
	return records
}

// readKeyframe returns the first frame, or one without a payload.
func (f *mediaFile) readKeyframe(ctx context.Context, store Store) (keyframe wire.Frame, err error) {
	first := slices.IndexFunc(f.pieces, func(p clippedPiece) bool { return p.kind == recording.KindFrame })
	if first < 0 {
		return keyframe, nil
	}
	content, err := store.ReadSegment(ctx, f.pieces[first].segment)
	if err != nil {
		return keyframe, err
	}
	if records := f.pieces[first].listRecords(content); len(records) > 0 {
		keyframe = wire.Frame{FrameHeader: wire.FrameHeader{Keyframe: true, Codec: records[0].Codec}, Payload: records[0].Payload}
	}
	return keyframe, nil
}

// mergeRecords passes the records of all pieces to handle, in the order of their times.
func (f *mediaFile) mergeRecords(ctx context.Context, store Store, handle func(timedRecord) error) error {
	sequence := make([]*catalog.Segment, len(f.pieces))
	for pieceIndex := range f.pieces {
		sequence[pieceIndex] = f.pieces[pieceIndex].segment
	}
	reader := newSegmentReader(ctx, store, sequence)
	var pending recordQueue
	var frameAt time.Duration
	for pieceIndex := range f.pieces {
		content, err := reader.readSegment(pieceIndex)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, record := range f.pieces[pieceIndex].listRecords(content) {
			if record.Kind == recording.KindFrame {
				// Each frame needs a millisecond of its own.
				frameAt = max(record.Time, frameAt+time.Millisecond, f.start)
				record.Time = frameAt
			}
			pending.pushRecord(record)
		}
		nextStart := never
		if pieceIndex+1 < len(f.pieces) {
			nextStart = f.pieces[pieceIndex+1].start
		}
		for pending.getEarliestTime() < nextStart || pending.size > maxPendingSize {
			if err := handle(pending.popRecord()); err != nil {
				return err
			}
		}
	}
	return nil
}

// produceSamples is a container.Producer.
func (f *mediaFile) produceSamples(ctx context.Context, store Store, write func(container.Sample) error) error {
	audio, err := newAudioTracks(f.speakers, &f.mixCache, write)
	if err != nil {
		return err
	}
	frameCount := 0
	err = f.mergeRecords(ctx, store, func(record timedRecord) error {
		offset := record.Time - f.start
		if err := audio.addSilence(offset); err != nil {
			return err
		} else if record.Kind == recording.KindSpeech {
			return audio.addPacket(offset, record.participantID, record.Payload)
		}
		frameCount++
		return write(container.Sample{Track: container.VideoTrack, Time: offset, IsKeyframe: record.Flags&recording.FlagKeyframe != 0, Payload: record.Payload})
	})
	if err != nil {
		return err
	}
	f.frameCount = frameCount
	return audio.finishTracks()
}
