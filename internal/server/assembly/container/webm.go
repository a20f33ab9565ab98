package container

import (
	"bytes"
	"io"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/galewright/galewright/internal/peer/bitstream"
)

// Values of RFC 9559 and of Matroska's mapping for Opus.
const (
	trackTypeVideo, trackTypeAudio = 1, 2
	opusSeekPreRoll                = 80 * time.Millisecond
)

// webmTrack is webm.TrackEntry with the flag that selects the first audio track.
type webmTrack struct {
	TrackNumber, TrackUID, TrackType, FlagDefault uint64
	CodecID                                       string
	Name                                          string `ebml:",omitempty"`
	CodecPrivate                                  []byte `ebml:",omitempty"`
	SeekPreRoll                                   uint64 `ebml:",omitempty"`
	Audio                                         *webm.Audio
	Video                                         *webm.Video
}

// webmMetadata follows the seek head.
type webmMetadata struct {
	Info   webm.Info
	Tracks struct{ TrackEntry []webmTrack }
}

func getTrackNumber(track int) uint64 { return uint64(track-VideoTrack) + 1 }

func describeWebMTracks(layout Layout) (tracks []webmTrack, err error) {
	if layout.hasVideo() {
		size, isKnown := bitstream.ParseResolution(layout.Keyframe)
		if !isKnown {
			return nil, ErrInvalidKeyframe
		}
		tracks = append(tracks, webmTrack{
			TrackNumber: getTrackNumber(VideoTrack), TrackUID: getTrackNumber(VideoTrack), TrackType: trackTypeVideo, FlagDefault: 1,
			CodecID: "V_VP8", Video: &webm.Video{PixelWidth: uint64(size.Width), PixelHeight: uint64(size.Height)},
		})
	}
	header, err := opus.IDHeader{Version: 1, ChannelCount: 1, InputSampleRate: OpusRate}.Marshal()
	for index, name := range layout.AudioNames {
		track := webmTrack{
			TrackNumber: getTrackNumber(index), TrackUID: getTrackNumber(index), TrackType: trackTypeAudio, Name: name, CodecID: "A_OPUS",
			CodecPrivate: header, SeekPreRoll: uint64(opusSeekPreRoll), Audio: &webm.Audio{SamplingFrequency: OpusRate, Channels: 1},
		}
		if index == 0 {
			track.FlagDefault = 1
		}
		tracks = append(tracks, track)
	}
	return tracks, err
}

// prepareWebM measures the clusters, so that the cues and a player's seeking need no seekable output.
func prepareWebM(layout Layout, produce Producer) (File, error) {
	metadata := webmMetadata{Info: webm.Info{
		TimecodeScale: uint64(time.Millisecond), MuxingApp: "ebml-go", WritingApp: "Galewright", Duration: float64(layout.Duration.Milliseconds()),
	}}
	var err error
	if metadata.Tracks.TrackEntry, err = describeWebMTracks(layout); err != nil {
		return nil, err
	}
	// The header's size does not depend on the position of the cues.
	header, segmentOffset, err := encodeWebMHeader(&metadata, 0)
	if err != nil {
		return nil, err
	}
	measured := clusterWriter{output: io.Discard, hasVideo: layout.hasVideo(), position: uint64(len(header) - segmentOffset)}
	if err := measured.writeClusters(produce); err != nil {
		return nil, err
	}
	header, _, err = encodeWebMHeader(&metadata, measured.position)
	return func(output io.Writer) error {
		_, err := output.Write(header)
		if err == nil {
			err = (&clusterWriter{output: output, hasVideo: layout.hasVideo()}).writeClusters(produce)
		}
		if err == nil {
			err = ebml.Marshal(&struct{ Cues webm.Cues }{measured.cues}, output)
		}
		return err
	}, err
}

// encodeWebMHeader also returns the offset from which positions within the segment count.
func encodeWebMHeader(metadata *webmMetadata, cuesPosition uint64) (header []byte, segmentOffset int, err error) {
	type seek struct {
		SeekID       []byte
		SeekPosition uint64 `ebml:",size=8"`
	}
	start := struct {
		EBML    webm.EBMLHeader
		Segment struct{} `ebml:",size=unknown"`
	}{EBML: *webm.DefaultEBMLHeader}
	var seekHead struct{ SeekHead struct{ Seek seek } }
	seekHead.SeekHead.Seek = seek{ebml.ElementCues.Bytes(), cuesPosition}
	var output bytes.Buffer
	for index, element := range []any{&start, &seekHead, metadata} {
		if err := ebml.Marshal(element, &output); err != nil {
			return nil, 0, err
		} else if index == 0 {
			segmentOffset = output.Len()
		}
	}
	return output.Bytes(), segmentOffset, nil
}

// clusterWriter begins a cluster at each keyframe.
type clusterWriter struct {
	output   io.Writer
	hasVideo bool
	// position is that of cluster, whose payloads have size bytes.
	position uint64
	cluster  webm.Cluster
	size     int
	cues     webm.Cues
}

func (w *clusterWriter) writeClusters(produce Producer) error {
	if err := produce(w.writeSample); err != nil {
		return err
	}
	return w.flushCluster()
}

func (w *clusterWriter) writeSample(sample Sample) error {
	timeMs, isVideo := sample.Time.Milliseconds(), sample.Track == VideoTrack
	isFull := timeMs-int64(w.cluster.Timecode) >= maxGroupDuration.Milliseconds() || w.size >= maxGroupSize
	if isFull || sample.IsKeyframe || len(w.cluster.SimpleBlock) == 0 {
		if err := w.flushCluster(); err != nil {
			return err
		}
		if w.cluster.Timecode = uint64(timeMs); sample.IsKeyframe || !w.hasVideo {
			position := webm.CueTrackPosition{CueTrack: getTrackNumber(sample.Track), CueClusterPosition: w.position}
			w.cues.CuePoint = append(w.cues.CuePoint, webm.CuePoint{CueTime: uint64(timeMs), CueTrackPositions: []webm.CueTrackPosition{position}})
		}
	}
	w.cluster.SimpleBlock = append(w.cluster.SimpleBlock, ebml.Block{
		TrackNumber: getTrackNumber(sample.Track), Timecode: int16(timeMs - int64(w.cluster.Timecode)),
		Keyframe: sample.IsKeyframe || !isVideo, Data: [][]byte{sample.Payload},
	})
	w.size += len(sample.Payload)
	return nil
}

func (w *clusterWriter) flushCluster() error {
	if len(w.cluster.SimpleBlock) == 0 {
		return nil
	}
	var encoded bytes.Buffer
	if err := ebml.Marshal(&struct{ Cluster webm.Cluster }{w.cluster}, &encoded); err != nil {
		return err
	}
	w.position, w.cluster, w.size = w.position+uint64(encoded.Len()), webm.Cluster{}, 0
	_, err := encoded.WriteTo(w.output)
	return err
}
