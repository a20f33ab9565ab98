package recorder

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

const (
	origin        = 1_700_000_000 * time.Second
	frameInterval = 100 * time.Millisecond
)

var sender = Sender{Source: recording.Source{Instance: 7, ClockOrigin: origin, ParticipantID: "ana"}, IsClockMeasured: true}

// addFrame takes a capture time in frame intervals, and reports a keyframe request.
func (r *Recorder) addFrame(index int, isKeyframe bool, size int) bool {
	header := wire.FrameHeader{CapturedAt: time.Duration(index) * frameInterval, Keyframe: isKeyframe}
	return r.AddFrame(origin+header.CapturedAt, sender, wire.Frame{FrameHeader: header, Payload: make([]byte, size)}, frameInterval)
}

func (r *Recorder) storeAll() {
	for r.PeekSegment(origin, true) != nil {
		r.MarkStored()
	}
}

// takeStatus returns times in frame intervals.
func (r *Recorder) takeStatus(index int) (stored [][2]int, settledIndex int) {
	status := recording.Status{Instance: sender.Instance}
	r.FillStatus(origin+time.Duration(index)*frameInterval, sender.ParticipantID, true, &status)
	r.MarkReported(sender.ParticipantID)
	for _, interval := range status.Stored {
		stored = append(stored, [2]int{int(interval.StartUs / frameInterval.Microseconds()), int(interval.EndUs / frameInterval.Microseconds())})
	}
	return stored, int(status.SettledUs / frameInterval.Microseconds())
}

func TestIntervalIsReportedOnceDurableAndResumesAtAKeyframe(t *testing.T) {
	var r Recorder
	var requests []int
	for index := 100; index < 300; index++ {
		if (index < 150 || index >= 200) && r.addFrame(index, index == 101 || index == 120 || index == 240, 10) {
			requests = append(requests, index)
		}
	}
	require.Equal(t, []int{100, 230}, requests)
	stored, settledIndex := r.takeStatus(300)
	require.Empty(t, stored)
	require.Less(t, settledIndex, 101)
	r.storeAll()
	stored, settledIndex = r.takeStatus(300)
	require.Equal(t, []any{[][2]int{{101, 149}, {240, 299}}, 250}, []any{stored, settledIndex})

	r.addFrame(300, false, 10)
	r.storeAll()
	other := recording.Status{Instance: 8}
	r.FillStatus(origin, sender.ParticipantID, true, &other)
	require.Equal(t, recording.Status{Instance: 8}, other)
	stored, _ = r.takeStatus(301)
	require.Equal(t, [][2]int{{240, 300}}, stored)
}

func TestKeyframeThatEndsAGapBeginsAnIntervalOnlyAfterAPause(t *testing.T) {
	for span, expectedStart := range map[Span]int{
		ExpertsPause: 100, {recording.KindPause, "ana"}: 100, {recording.KindPause, "ben"}: 131, {recording.KindMute, "ana"}: 131,
	} {
		var r Recorder
		isRequested := false
		for index := range 200 {
			if index >= 50 && index < 100 {
				r.SetSpans(origin+time.Duration(index)*frameInterval, []Span{span})
			} else {
				isRequested = r.addFrame(index, isRequested || index%100 == 0, 10)
			}
		}
		r.storeAll()
		stored, _ := r.takeStatus(200)
		require.Equal(t, [][2]int{{0, 49}, {expectedStart, 199}}, stored, span)
	}
}

func TestStorageOutageBoundsTheMemoryAndKeepsTheChat(t *testing.T) {
	const frameSize = 1 << 20
	var r Recorder
	for index := range 1000 {
		require.False(t, r.addFrame(index, index%100 == 0, frameSize), "a keyframe would be dropped too")
	}
	require.Less(t, r.GetBacklog(), maxVideoBacklog+2*frameSize)
	require.True(t, r.AddEvent(origin, "ben", recording.Event{Chat: &recording.ChatEvent{Text: "hello"}}))
	r.storeAll()
	require.Zero(t, r.GetBacklog())
	require.True(t, r.addFrame(1000, false, 10))
	r.addFrame(1001, true, 10)
	r.storeAll()
	stored, _ := r.takeStatus(1002)
	require.Equal(t, [][2]int{{0, 15}, {1001, 1001}}, stored)
}

func TestMediaWithAFalseCaptureTimeIsNotRecorded(t *testing.T) {
	var r Recorder
	r.AddSpeech(origin, sender, wire.AudioPacket{CapturedAt: time.Hour, Payload: []byte{1}})
	r.AddFrame(origin+time.Hour, sender, wire.Frame{FrameHeader: wire.FrameHeader{Keyframe: true}}, 0)
	require.Zero(t, r.GetBacklog())
}

func TestEveryFrameOfAReportedIntervalIsInAStoredSegmentAfterItsKeyframe(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var r Recorder
		// isKeyframe has each stored frame.
		isKeyframe, reportedCount := map[int]bool{}, 0
		for index := 0; index < 2000; index++ {
			switch choice := random.IntN(200); {
			case choice == 0:
				index += 5 + random.IntN(50)
			case choice == 1:
				r.InterruptStreams()
			case choice < 10 && index/500%2 == 0:
				if segment := r.PeekSegment(origin+time.Duration(index)*frameInterval, false); segment != nil {
					records, err := recording.ParseSegment(segment.Content)
					require.NoError(t, err)
					for _, record := range records[1:] {
						isKeyframe[int(record.Time/frameInterval)] = record.Flags&recording.FlagKeyframe != 0
					}
					r.MarkStored()
				}
			}
			r.addFrame(index, random.IntN(20) == 0, 50_000)
			stored, _ := r.takeStatus(index)
			for _, interval := range stored {
				require.True(t, isKeyframe[interval[0]], "seed %d", seed)
				for frameIndex := interval[0]; frameIndex <= interval[1]; frameIndex++ {
					_, isStored := isKeyframe[frameIndex]
					require.True(t, isStored, "seed %d, frame %d", seed, frameIndex)
					reportedCount++
				}
			}
		}
		require.Positive(t, reportedCount)
	}
}
