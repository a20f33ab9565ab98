package container

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/wire"
)

// videoRate is in ticks a second. One frame can then last 49 days.
const videoRate = 1000

func encodeMP4Header(layout Layout) ([]byte, error) {
	codec := describeMP4Codec(layout.Keyframe)
	if codec == nil {
		return nil, ErrInvalidKeyframe
	}
	header := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: int(getTrackNumber(VideoTrack)), TimeScale: videoRate, Codec: codec}}}
	for index := range layout.AudioNames {
		header.Tracks = append(header.Tracks, &fmp4.InitTrack{ID: int(getTrackNumber(index)), TimeScale: OpusRate, Codec: &codecs.Opus{ChannelCount: 1}})
	}
	var output seekablebuffer.Buffer
	err := header.Marshal(&output)
	return output.Bytes(), err
}

// describeMP4Codec returns nil unless keyframe has its parameters.
func describeMP4Codec(keyframe wire.Frame) codecs.Codec {
	switch keyframe.Codec {
	case wire.CodecH264:
		units := bitstream.SplitUnits(keyframe.Payload)
		findUnit := func(unitType h264.NALUType) int {
			return slices.IndexFunc(units, func(unit []byte) bool { return bitstream.GetUnitType(unit) == unitType })
		}
		if sequence, picture := findUnit(h264.NALUTypeSPS), findUnit(h264.NALUTypePPS); sequence >= 0 && picture >= 0 {
			return &codecs.H264{SPS: units[sequence], PPS: units[picture]}
		}
	case wire.CodecAV1:
		for _, unit := range splitAV1Units(keyframe.Payload) {
			if getAV1UnitType(unit) == av1.OBUTypeSequenceHeader {
				return &codecs.AV1{SequenceHeader: unit}
			}
		}
	default:
	}
	return nil
}

func getAV1UnitType(unit []byte) av1.OBUType { return av1.OBUType(unit[0] >> 3 & 0xf) }

// splitAV1Units returns nil for an invalid temporal unit.
func splitAV1Units(payload []byte) av1.Bitstream {
	var units av1.Bitstream
	if units.Unmarshal(payload) != nil {
		return nil
	}
	return units
}

// convertFrame returns the payload of an MP4 sample. Parameter sets stay in it, because the picture's size changes at keyframes.
func convertFrame(codec wire.Codec, payload []byte) (sample []byte) {
	if codec == wire.CodecH264 {
		for _, unit := range bitstream.SplitUnits(payload) {
			sample = append(binary.BigEndian.AppendUint32(sample, uint32(len(unit))), unit...)
		}
		return sample
	}
	// The binding of AV1 to MP4 omits the temporal delimiter.
	units := slices.DeleteFunc(splitAV1Units(payload), func(unit []byte) bool { return getAV1UnitType(unit) == av1.OBUTypeTemporalDelimiter })
	if sample, err := units.Marshal(); err == nil && len(sample) > 0 {
		return sample
	}
	return payload
}

func prepareMP4(layout Layout, produce Producer) (File, error) {
	header, err := encodeMP4Header(layout)
	return func(output io.Writer) error {
		writer := fragmentWriter{output: output, codec: layout.Keyframe.Codec}
		_, err := output.Write(header)
		if err == nil {
			err = produce(writer.writeSample)
		}
		if err != nil {
			return err
		}
		writer.addHeldFrame(layout.Duration)
		return writer.flushFragment()
	}, err
}

// fragmentWriter begins a fragment at each keyframe.
type fragmentWriter struct {
	output io.Writer
	codec  wire.Codec
	// fragment began at startedAt, and its payloads have size bytes.
	fragment  fmp4.Part
	startedAt time.Duration
	size      int
	// heldFrame waits for the next frame, which ends its duration.
	heldFrame *Sample
}

func (w *fragmentWriter) writeSample(sample Sample) error {
	if sample.Track == VideoTrack {
		w.addHeldFrame(sample.Time)
	}
	if sample.IsKeyframe || sample.Time-w.startedAt >= maxGroupDuration || w.size >= maxGroupSize {
		if err := w.flushFragment(); err != nil {
			return err
		}
		w.startedAt = sample.Time
	}
	if sample.Track == VideoTrack {
		w.heldFrame = &sample
		return nil
	}
	countTicks := func(duration time.Duration) int64 {
		return duration.Microseconds() * OpusRate / time.Second.Microseconds()
	}
	w.addSample(sample.Track, countTicks(sample.Time), &fmp4.Sample{Duration: uint32(countTicks(sample.Duration)), Payload: sample.Payload})
	return nil
}

func (w *fragmentWriter) addHeldFrame(end time.Duration) {
	if frame := w.heldFrame; frame != nil {
		duration := min(max(end.Milliseconds()-frame.Time.Milliseconds(), 1), math.MaxInt32)
		w.addSample(VideoTrack, frame.Time.Milliseconds(), &fmp4.Sample{
			Duration: uint32(duration), IsNonSyncSample: !frame.IsKeyframe, Payload: convertFrame(w.codec, frame.Payload),
		})
	}
}

func (w *fragmentWriter) addSample(track int, timeTicks int64, sample *fmp4.Sample) {
	id := int(getTrackNumber(track))
	index, isPresent := slices.BinarySearchFunc(w.fragment.Tracks, id, func(other *fmp4.PartTrack, id int) int { return other.ID - id })
	if !isPresent {
		w.fragment.Tracks = slices.Insert(w.fragment.Tracks, index, &fmp4.PartTrack{ID: id, BaseTime: uint64(timeTicks)})
	}
	w.fragment.Tracks[index].Samples = append(w.fragment.Tracks[index].Samples, sample)
	w.size += len(sample.Payload)
}

func (w *fragmentWriter) flushFragment() error {
	if len(w.fragment.Tracks) == 0 {
		return nil
	}
	var encoded seekablebuffer.Buffer
	w.fragment.SequenceNumber++
	if err := w.fragment.Marshal(&encoded); err != nil {
		return err
	}
	w.fragment.Tracks, w.size = nil, 0
	_, err := w.output.Write(encoded.Bytes())
	return err
}
