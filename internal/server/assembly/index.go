package assembly

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/assembly/container"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// These limits bound the memory and the time that one device can cost. What exceeds them is omitted.
const (
	// An element is a piece, a pause or a mute, of about 250 bytes. Four tracks and eight speakers add 30,000 in an hour.
	maxElementCount           = 1 << 20
	maxElementCountPerSegment = 4096
	maxTrackCount             = 256
)

// maxUploadedFrameGap exceeds the time without a frame after which a device continues with a keyframe. A longer gap in an upload must not count as covered.
const maxUploadedFrameGap = 6 * time.Second

// index is the result of one pass over the segments. It has no payload, and about one element for each segment and keyframe.
type index struct {
	events *eventLog
	// runs holds the video of each track.
	runs   map[trackKey][]*run
	speech []piece
	// origins holds the distinct clock origins that SFUs have measured for each participant, and firstOrigins one for each instance.
	origins      map[string][]time.Duration
	firstOrigins map[deviceKey]time.Duration
	// chains holds the newest run of each stream whose next frame can be decoded after it.
	chains map[chainKey]*run
	// isTruncated is true if a limit has omitted a record.
	elementCount int
	isTruncated  bool
}

// trackKey has no publisher for the camera, which continues when another technician takes over.
type trackKey struct {
	id        wire.TrackID
	publisher string
}

type deviceKey struct {
	participantID string
	instance      uint64
}

type chainKey struct {
	deviceKey
	track wire.TrackID
}

// piece selects the records of one stream in one segment, between two byte offsets.
type piece struct {
	span
	segment                *catalog.Segment
	startOffset, endOffset int
	kind                   recording.Kind
	track                  wire.TrackID
	// source is as stored, and origin replaces its ClockOrigin.
	source recording.Source
	origin time.Duration
}

// run is a sequence of frames without a gap. It begins with a keyframe, unless it refers to parent's frames.
type run struct {
	span
	pieces []piece
	parent *run
	codec  wire.Codec
	// coveredUntil is the time of the frame that follows end without a gap, or end.
	coveredUntil time.Duration
	size         int
}

func (r *run) isFilled() bool { return r.pieces[0].segment.IsUploaded() }

// sourcedRecord is a record with the source that applies to it, and the offsets of its bytes.
type sourcedRecord struct {
	recording.Record
	source                 recording.Source
	startOffset, endOffset int
}

// iterateRecords yields what precedes the first fault of content, which is a part of segment. current is the source at its start, or nil.
func iterateRecords(segment *catalog.Segment, content []byte, current *recording.Source) iter.Seq[sourcedRecord] {
	return func(yield func(sourcedRecord) bool) {
		for offset := 0; ; {
			record, rest, isValid := recording.CutRecord(content[offset:])
			if !isValid {
				return
			}
			offset = len(content) - len(rest)
			if source, isSource := recording.ParseSource(record); isSource {
				if segment.IsUploaded() {
					source.ParticipantID = segment.SenderID
				}
				current = new(source)
			} else if current != nil && !yield(sourcedRecord{record, *current, offset - recording.RecordHeaderSize - len(record.Payload), offset}) {
				return
			}
		}
	}
}

func newIndex() *index {
	return &index{
		events: newEventLog(), runs: map[trackKey][]*run{}, chains: map[chainKey]*run{},
		origins: map[string][]time.Duration{}, firstOrigins: map[deviceKey]time.Duration{},
	}
}

// buildIndex takes the live segments first, each writer's in order, because their events limit the uploaded ones.
func buildIndex(ctx context.Context, store Store, segments []*catalog.Segment) (*index, error) {
	x, reader := newIndex(), newSegmentReader(ctx, store, segments)
	for segmentIndex, segment := range segments {
		content, err := reader.readSegment(segmentIndex)
		if err != nil {
			return nil, err
		}
		if segmentIndex == 0 || !segment.Follows(segments[segmentIndex-1]) {
			clear(x.chains)
		}
		if bytes.HasPrefix(content, []byte(recording.Magic)) {
			x.addSegment(segment, content)
		}
		if !segment.IsUploaded() && (segmentIndex+1 == len(segments) || segments[segmentIndex+1].IsUploaded()) {
			x.events.joinPauses()
		}
	}
	return x, nil
}

func (x *index) addSegment(segment *catalog.Segment, content []byte) {
	// openSpeech holds the index in x.speech of each source's piece.
	openSpeech := map[recording.Source]int{}
	elementLimit := min(x.elementCount+maxElementCountPerSegment, maxElementCount)
	for record := range iterateRecords(segment, content, nil) {
		if record.Kind != recording.KindEvent && x.elementCount >= elementLimit {
			x.isTruncated = true
			clear(x.chains)
			continue
		}
		origin := x.resolveOrigin(record.source, segment.IsUploaded())
		instant := origin + record.Time
		single := piece{span{instant, instant}, segment, record.startOffset, record.endOffset, record.Kind, record.Track, record.source, origin}
		isAllowed := !segment.IsUploaded() || x.events.allowsUpload(segment, record.Kind, instant)
		switch record.Kind {
		case recording.KindFrame:
			x.addFrame(record.Record, single, isAllowed)
		case recording.KindSpeech:
			if pieceIndex, isOpen := openSpeech[record.source]; !isAllowed {
				delete(openSpeech, record.source)
			} else if !isOpen || !x.speech[pieceIndex].extend(single) {
				openSpeech[record.source], x.speech = len(x.speech), append(x.speech, single)
				x.elementCount++
			}
		case recording.KindPause, recording.KindMute:
			x.events.addSpan(segment, record, span{instant, origin + record.GetSpanEnd()})
			x.elementCount++
		case recording.KindEvent:
			if !segment.IsUploaded() {
				x.events.addEvent(instant, record.source.ParticipantID, parseEvent(record.Record))
			}
		default:
		}
		if isAllowed && (record.Kind == recording.KindFrame || record.Kind == recording.KindSpeech) {
			x.events.latestAt = max(x.events.latestAt, instant)
		}
	}
}

// extend adds next, which has one record, if it continues p. A piece is short, so that few are in memory at once.
func (p *piece) extend(next piece) bool {
	isNext := next.segment == p.segment && next.source == p.source && next.start >= p.start && next.end-p.start <= maxPieceDuration &&
		next.endOffset-p.startOffset <= maxPieceSize
	if isNext {
		p.endOffset, p.end = next.endOffset, max(p.end, next.end)
	}
	return isNext
}

// resolveOrigin gives all estimates of one clock's origin the same value, so that one capture has one time.
// The legs of a device share its clock, and have different instances.
func (x *index) resolveOrigin(source recording.Source, isUploaded bool) time.Duration {
	if source.Instance == 0 {
		return source.ClockOrigin
	}
	key, known := deviceKey{source.ParticipantID, source.Instance}, x.origins[source.ParticipantID]
	isClose := func(origin time.Duration) bool {
		return (origin - source.ClockOrigin).Abs() <= recording.ClockTolerance
	}
	origin := source.ClockOrigin
	if knownIndex := slices.IndexFunc(known, isClose); knownIndex >= 0 {
		origin = known[knownIndex]
	} else if isUploaded {
		// The device's wall clock may be wrong.
		origin = cmp.Or(x.firstOrigins[key], origin)
	} else {
		x.origins[source.ParticipantID] = append(known, origin)
	}
	if !isUploaded && x.firstOrigins[key] == 0 {
		x.firstOrigins[key] = origin
	}
	return origin
}

func (x *index) addFrame(record recording.Record, single piece, isAllowed bool) {
	chain, track := chainKey{deviceKey{single.source.ParticipantID, single.source.Instance}, record.Track}, trackKey{id: record.Track}
	if record.Track != wire.CameraTrack {
		track.publisher = chain.participantID
	}
	if record.Track != wire.CameraTrack && x.runs[track] == nil && len(x.runs) >= maxTrackCount {
		x.isTruncated = true
		return
	}
	current, isKeyframe := x.chains[chain], record.Flags&recording.FlagKeyframe != 0
	header := wire.FrameHeader{Keyframe: true, Codec: record.Codec}
	if !isAllowed || isKeyframe && !container.CanBeginFile(wire.Frame{FrameHeader: header, Payload: record.Payload}) || !isKeyframe && current == nil {
		delete(x.chains, chain)
		return
	}
	followsGap := record.Flags&recording.FlagFollowsGap != 0 || single.segment.IsUploaded() && current != nil && single.start-current.end > maxUploadedFrameGap
	// An SFU states each gap. A device's segment may skip a pause between two keyframes.
	if current != nil && !followsGap && (!isKeyframe || !single.segment.IsUploaded()) {
		current.coveredUntil = max(current.coveredUntil, single.start)
	}
	if isKeyframe || followsGap {
		next := &run{span: single.span, pieces: []piece{single}, codec: record.Codec, coveredUntil: single.end}
		if !isKeyframe {
			next.parent, next.codec = current, current.codec
		}
		current, x.chains[chain], x.runs[track] = next, next, append(x.runs[track], next)
		x.elementCount++
	} else if current.end = max(current.end, single.end); !current.pieces[len(current.pieces)-1].extend(single) {
		current.pieces = append(current.pieces, single)
		x.elementCount++
	}
	current.size += len(record.Payload)
}
