package assembly_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
)

// Test times count frames of frameInterval from callStart, a Unix time. Each device's clock reads clockOffset then.
const (
	callStart     = 1_700_000_000 * time.Second
	clockOffset   = time.Hour
	frameInterval = 100 * time.Millisecond
	frameCount    = 100
)

var call = catalog.CallKey{ID: "survey", CreatedAtMs: 1}

func getUnixTime(frameIndex int) time.Duration {
	return callStart + time.Duration(frameIndex)*frameInterval
}

func getCaptureTime(frameIndex int) time.Duration {
	return getUnixTime(frameIndex) - callStart + clockOffset
}

func describeSender(id string) recorder.Sender {
	return recorder.Sender{Source: recording.Source{Instance: 7, ClockOrigin: callStart - clockOffset, ParticipantID: id}, IsClockMeasured: true}
}

// runFFmpeg fails at any message of the level error.
func runFFmpeg(t testing.TB, input []byte, arguments string) []byte {
	t.Helper()
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -xerror "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	require.NoError(t, err, messages.String())
	require.Empty(t, messages.String())
	return output
}

// hashPictures returns a hash of each decoded picture, at the size that it was encoded with.
func hashPictures(t testing.TB, input []byte, path string) (hashes []string) {
	for line := range strings.Lines(string(runFFmpeg(t, input, "-i "+path+" -map 0:v -autoscale 0 -fps_mode passthrough -enc_time_base 1:1000 -f framemd5 -"))) {
		if fields := strings.Fields(line); line[0] != '#' {
			hashes = append(hashes, fields[len(fields)-1])
		}
	}
	return hashes
}

// encoding is one encoder's version of the scene.
type encoding struct {
	frames []wire.Frame
	hashes []string
}

func encodeScene(t testing.TB, codec wire.Codec, size string, keyframeInterval int) (encoded encoding) {
	options := map[wire.Codec]string{
		wire.CodecVP8:  "libvpx -auto-alt-ref 0 -f ivf",
		wire.CodecAV1:  "libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -f ivf",
		wire.CodecH264: "libx264 -bf 0 -x264-params aud=1:scenecut=0 -f h264",
	}[codec]
	interval := strconv.Itoa(keyframeInterval)
	stream := runFFmpeg(t, nil, "-f lavfi -i testsrc=r=10:d=10:s="+size+" -pix_fmt yuv420p -threads 1 -g "+interval+" -keyint_min "+interval+" -c:v "+options+" -")
	var payloads [][]byte
	if delimiter := []byte("\x00\x00\x00\x01\x09"); codec == wire.CodecH264 {
		for _, rest := range bytes.Split(stream, delimiter)[1:] {
			payloads = append(payloads, append(bytes.Clone(delimiter), rest...))
		}
	} else {
		reader, _, err := ivfreader.NewWith(bytes.NewReader(stream))
		require.NoError(t, err)
		for payload, _, err := reader.ParseNextFrame(); !errors.Is(err, io.EOF); payload, _, err = reader.ParseNextFrame() {
			require.NoError(t, err)
			payloads = append(payloads, payload)
		}
	}
	require.Len(t, payloads, frameCount)
	for index, payload := range payloads {
		header := wire.FrameHeader{Codec: codec, Keyframe: index%keyframeInterval == 0, CapturedAt: getCaptureTime(index)}
		encoded.frames = append(encoded.frames, wire.Frame{FrameHeader: header, Payload: payload})
	}
	encoded.hashes = hashPictures(t, stream, "-")
	return encoded
}

// encodeTone returns five packets for each frame.
func encodeTone(t testing.TB) []wire.AudioPacket { return encodeSound(t, "sine=d=10:r=48000", "") }

// encodeSound takes a source of 10 s, and options of libopus that leave packets of 20 ms.
func encodeSound(t testing.TB, source, options string) (packets []wire.AudioPacket) {
	reader, _, err := oggreader.NewWith(bytes.NewReader(runFFmpeg(t, nil, "-f lavfi -i "+source+" -c:a libopus "+options+" -page_duration 1 -f ogg -")))
	require.NoError(t, err)
	for index := -1; index < 5*frameCount; index++ {
		payload, _, err := reader.ParseNextPage()
		if require.NoError(t, err); index >= 0 {
			packets = append(packets, wire.AudioPacket{CapturedAt: clockOffset + time.Duration(index)*frameInterval/5, Payload: payload})
		}
	}
	return packets
}

// recordedCall stores what an SFU and the technician Ana would.
type recordedCall struct {
	t           testing.TB
	bucket      objectstore.Bucket
	catalog     *catalog.Catalog
	recorder    recorder.Recorder
	writerID    string
	uploadCount int
}

// newRecordedCall takes the start and the stop of each period, as frame indexes.
func newRecordedCall(t testing.TB, periods ...[2]int) *recordedCall {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	c := &recordedCall{t: t, bucket: bucket, catalog: catalog.New(bucket), writerID: "first"}
	event := &recording.CallEvent{Version: 1}
	for _, period := range periods {
		event.Periods = append(event.Periods, recording.Period{StartedAtMs: getUnixTime(period[0]).Milliseconds(), StoppedAtMs: getUnixTime(period[1]).Milliseconds()})
	}
	for id, role := range map[string]string{"ana": "field", "ben": "expert"} {
		event.Participants = append(event.Participants, recording.Participant{
			ID: id, Name: strings.ToUpper(id), Role: role, JoinedAtMs: callStart.Milliseconds(), LeftAtMs: getUnixTime(periods[len(periods)-1][1]).Milliseconds(),
		})
	}
	c.recorder.AddEvent(callStart, "", recording.Event{Call: event})
	return c
}

func (c *recordedCall) storeSegments(frameIndex int, isFinal bool) {
	for segment := c.recorder.PeekSegment(getUnixTime(frameIndex), isFinal); segment != nil; segment = c.recorder.PeekSegment(getUnixTime(frameIndex), isFinal) {
		require.NoError(c.t, c.catalog.AddLiveSegment(c.t.Context(), call, c.writerID, segment.Number, segment.Content))
		c.recorder.MarkStored()
	}
}

func (c *recordedCall) receiveFrames(frames []wire.Frame) {
	for _, frame := range frames {
		index := int((frame.CapturedAt - clockOffset) / frameInterval)
		c.recorder.AddFrame(getUnixTime(index), describeSender("ana"), frame, frameInterval)
		c.storeSegments(index, false)
	}
}

func (c *recordedCall) receiveSpeech(id string, packets []wire.AudioPacket) {
	for _, packet := range packets {
		c.recorder.AddSpeech(callStart+packet.CapturedAt-clockOffset, describeSender(id), packet)
	}
}

func (c *recordedCall) receiveSpan(span recorder.Span, firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		c.recorder.SetSpans(getUnixTime(index), []recorder.Span{span})
	}
	c.recorder.SetSpans(getUnixTime(endIndex), nil)
}

// buildUpload returns a segment from a device whose wall clock is wrong.
func buildUpload(frames []wire.Frame, packets []wire.AudioPacket) []byte {
	segment := recording.AppendRecord(nil, recording.Source{Instance: 7, ClockOrigin: callStart, ParticipantID: "ben"}.BuildRecord())
	for _, frame := range frames {
		record := recording.Record{Kind: recording.KindFrame, Codec: frame.Codec, Track: frame.Track, Time: frame.CapturedAt, Payload: frame.Payload}
		if frame.Keyframe {
			record.Flags = recording.FlagKeyframe
		}
		segment = recording.AppendRecord(segment, record)
	}
	for _, packet := range packets {
		segment = recording.AppendRecord(segment, recording.Record{Kind: recording.KindSpeech, Time: packet.CapturedAt, Payload: packet.Payload})
	}
	return segment
}

func (c *recordedCall) uploadSegment(segment []byte) {
	c.uploadCount++
	catalogtest.StoreSegment(c.t, c.bucket, call, wire.TransferID(c.uploadCount), segment)
}

func (c *recordedCall) assemble() *catalog.RecordingManifest {
	c.storeSegments(frameCount, true)
	listing, err := c.catalog.ListRecording(c.t.Context(), catalog.CallKey{ID: call.ID})
	require.NoError(c.t, err)
	manifest, err := assembly.Assemble(c.t.Context(), c.catalog, listing)
	require.NoError(c.t, err)
	require.NoError(c.t, c.catalog.AddManifest(c.t.Context(), listing, manifest))
	return manifest
}

// saveMedia returns the path of a copy, whose hash it has compared with the manifest's.
func (c *recordedCall) saveMedia(manifest *catalog.RecordingManifest, media catalog.RecordingMedia) string {
	_, reader, err := c.catalog.OpenMedia(c.t.Context(), catalog.Revision{Call: call, Name: manifest.Revision}, media.Name)
	require.NoError(c.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(c.t, err)
	digest, path := sha256.Sum256(content), filepath.Join(c.t.TempDir(), media.Name)
	require.Equal(c.t, media.SHA256, hex.EncodeToString(digest[:]))
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return path
}
