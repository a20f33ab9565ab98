package assembly

import (
	"context"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// redactionMargin precedes each stop and each pause of the experts. A capture time is early by the
// delay from the SFU to the device, which is 300 ms over a geostationary satellite, and a pause needs time to reach the SFU.
const redactionMargin = 400 * time.Millisecond

// Redactor removes from the uploads of one call what their device has captured in ignorance of a stop, of its
// removal or of the experts' pause. It applies the rules of an assembly before the storage, and is safe for concurrent use.
type Redactor struct {
	stored *catalog.Catalog
	call   catalog.CallKey

	// mutex protects the fields below.
	mutex sync.Mutex
	// index has only events and origins, from the timelines whose keys are in isRead and from all pending ones.
	index  *index
	isRead map[string]bool
}

// NewRedactor sends no request.
func NewRedactor(stored *catalog.Catalog, call catalog.CallKey) *Redactor {
	return &Redactor{stored: stored, call: call, index: newIndex(), isRead: map[string]bool{}}
}

// RedactSegment returns the records of upload that belong to the recording. pendingTimeline is the part that the calling SFU has yet to store.
func (r *Redactor) RedactSegment(ctx context.Context, upload *catalog.Segment, content, pendingTimeline []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	timelines, err := r.stored.ListTimelines(ctx, r.call, r.isRead)
	if err != nil {
		return nil, err
	}
	reader := newSegmentReader(ctx, r.stored, timelines)
	for timelineIndex, timeline := range timelines {
		records, err := reader.readSegment(timelineIndex)
		if err != nil {
			return nil, err
		}
		r.index.addTimeline(timeline, records)
		r.isRead[timeline.GetKey()] = true
	}
	r.index.addTimeline(catalog.PendingTimeline, pendingTimeline)
	r.index.events.joinPauses()
	return r.index.selectAllowedRecords(upload, content), nil
}

// addTimeline also takes a whole live segment.
func (x *index) addTimeline(timeline *catalog.Segment, content []byte) {
	for record := range iterateRecords(timeline, content, nil) {
		origin := x.resolveOrigin(record.source, false)
		if record.Kind == recording.KindPause && record.source.ParticipantID == "" {
			x.events.addSpan(timeline, record, span{origin + record.Time, origin + record.GetSpanEnd()})
		} else if event := parseEvent(record.Record); event.Call != nil {
			x.events.addCall(event.Call)
		}
	}
}

// selectAllowedRecords returns a segment. A removed frame takes those up to its track's next keyframe with it, which show parts of its picture.
func (x *index) selectAllowedRecords(upload *catalog.Segment, content []byte) []byte {
	selected := append(make([]byte, 0, len(content)), recording.Magic...)
	var source *recording.Source
	lacksReferences := map[wire.TrackID]bool{}
	for record := range iterateRecords(upload, content, nil) {
		instant := x.resolveOrigin(record.source, true) + record.Time
		isAllowed := x.events.allowsUpload(upload, record.Kind, instant) && x.events.continuesRecording(record.Kind, span{instant, instant + redactionMargin})
		switch record.Kind {
		case recording.KindFrame:
			isAllowed = isAllowed && (record.Flags&recording.FlagKeyframe != 0 || !lacksReferences[record.Track])
			lacksReferences[record.Track] = !isAllowed
		case recording.KindPause, recording.KindMute:
			isAllowed = true
		default:
			isAllowed = isAllowed && record.Kind == recording.KindSpeech
		}
		if !isAllowed {
			continue
		}
		if source == nil || *source != record.source {
			source = new(record.source)
			// The entry names the sender, whose ID would make many short sources larger than the upload.
			selected = recording.AppendRecord(selected, recording.Source{Instance: source.Instance, ClockOrigin: source.ClockOrigin}.BuildRecord())
		}
		selected = recording.AppendRecord(selected, record.Record)
	}
	return selected
}
