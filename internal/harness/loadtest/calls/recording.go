package calls

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/catalog"
)

// RecordingReader dates the media of a recording by their model payloads, and not by the product's timestamps.
type RecordingReader struct {
	// ParseFrame returns the capture time of a model frame, and that of the frame to which a delta frame refers.
	ParseFrame func(payload []byte) (capturedAt, reference time.Duration)
	// TimeZero is the generator's clock at time 0 of the run.
	TimeZero time.Duration
}

// pictureSet holds the capture times of the decodable frames of one encoder.
type pictureSet map[time.Duration]bool

// ReadRecording takes the chunks of the technician's buffer by their names. They must have been read
// before the call, because a device deletes a chunk only when the storage has its content.
func (r RecordingReader) ReadRecording(bucket objectstore.Bucket, callID string, chunks map[string][]byte) (*history.Recording, error) {
	result, buffered := &history.Recording{SpeechMs: map[int][]int32{}}, pictureSet{}
	for _, name := range slices.Sorted(maps.Keys(chunks)) {
		records, err := recording.ParseSegment(chunks[name])
		if err != nil {
			return nil, fmt.Errorf("read the recording buffer of call %s: %w", callID, err)
		}
		result.BufferedPicturesMs = r.appendPictures(result.BufferedPicturesMs, records, buffered)
	}
	err := r.addSegments(result, catalog.New(bucket), callID)
	slices.Sort(result.StoredPicturesMs)
	slices.Sort(result.BufferedPicturesMs)
	return result, err
}

func (r RecordingReader) addSegments(result *history.Recording, stored *catalog.Catalog, callID string) error {
	ctx := context.Background()
	listing, err := stored.ListRecording(ctx, catalog.CallKey{ID: callID})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	segments, err := stored.ListSegments(ctx, listing)
	var decodable pictureSet
	for index, segment := range segments {
		if index == 0 || !segment.Follows(segments[index-1]) {
			decodable = pictureSet{}
		}
		content, readErr := stored.ReadSegment(ctx, segment)
		records, parseErr := recording.ParseSegment(content)
		if err := errors.Join(readErr, parseErr); err != nil {
			return fmt.Errorf("read the segment %s: %w", segment.GetKey(), err)
		}
		result.StoredPicturesMs = r.appendPictures(result.StoredPicturesMs, records, decodable)
		r.addSpeech(result, records, segment)
	}
	return err
}

// appendPictures also adds the frames of records to decodable.
func (r RecordingReader) appendPictures(picturesMs []int32, records []recording.Record, decodable pictureSet) []int32 {
	for _, record := range records {
		if record.Kind != recording.KindFrame {
			continue
		}
		if capturedAt, reference := r.ParseFrame(record.Payload); record.Flags&recording.FlagKeyframe != 0 || decodable[reference] {
			decodable[capturedAt], picturesMs = true, append(picturesMs, r.convertTime(capturedAt))
		}
	}
	return picturesMs
}

func (r RecordingReader) addSpeech(result *history.Recording, records []recording.Record, segment *catalog.Segment) {
	speaker := scenario.Side(segment.SenderID)
	for _, record := range records {
		if source, isSource := recording.ParseSource(record); isSource && !segment.IsUploaded() {
			speaker = scenario.Side(source.ParticipantID)
		} else if number := speaker.GetNumber(); record.Kind == recording.KindSpeech {
			result.SpeechMs[number] = append(result.SpeechMs[number], r.convertTime(conversation.ParsePacket(record.Payload).CapturedAt))
		}
	}
}

// convertTime rounds as history.Recorder.Finish does.
func (r RecordingReader) convertTime(capturedAt time.Duration) int32 {
	return history.FloorMilliseconds(capturedAt) + history.FloorMilliseconds(-r.TimeZero)
}
