package rtspcamera

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

// fakeSink passes each frame to handleFrame.
type fakeSink struct {
	handleFrame   func(client.EncodedFrame)
	needsKeyframe bool
}

func (s fakeSink) ForwardFrame(_ time.Time, frame client.EncodedFrame) bool {
	s.handleFrame(frame)
	return true
}
func (fakeSink) ReportCameraError(error) {}
func (s fakeSink) NeedsKeyframe() bool   { return s.needsKeyframe }
func (fakeSink) GetStatus() client.Track { return client.Track{} }

var keyframeUnits = [][]byte{{0x67, 0x42, 0xc0, 0x1e}, {0x68, 0xce, 0x3c, 0x80}, {0x65, 0x88, 1, 2, 3}}

// serveUnits starts a camera that repeats one access unit, with one packet for each of units.
// Its encoder and its clock stop for each duration that stalls delivers.
func serveUnits(t *testing.T, units [][]byte, setsMarker bool, stalls <-chan time.Duration) (*cameraServer, *base.URL) {
	camera, url := startCameraServer(t)
	media := &description.Media{Type: description.MediaTypeVideo, Formats: []format.Format{&format.H264{PayloadTyp: 96, PacketizationMode: 1}}}
	_, err := camera.OnAnnounce(&gortsplib.ServerHandlerOnAnnounceCtx{Description: &description.Session{Medias: []*description.Media{media}}})
	require.NoError(t, err)
	go func() {
		header := rtp.Header{Version: 2, PayloadType: 96}
		for nextAt := time.Now(); t.Context().Err() == nil; time.Sleep(time.Until(nextAt)) {
			if nextAt = nextAt.Add(frameInterval); len(stalls) > 0 {
				nextAt = nextAt.Add(<-stalls)
			}
			header.Timestamp += rtpClockRate / 25
			for index, unit := range units {
				header.SequenceNumber, header.Marker = header.SequenceNumber+1, setsMarker && index == len(units)-1
				_ = camera.stream.WritePacketRTP(media, &rtp.Packet{Header: header, Payload: unit}) // It fails only after the test.
			}
		}
	}()
	return camera, url
}

func TestFrameWithManySlicesIsForwardedWhole(t *testing.T) {
	const sliceCount = 120
	slice := keyframeUnits[2]
	units := slices.Concat(keyframeUnits[:2], slices.Repeat(keyframeUnits[2:], sliceCount))
	for _, setsMarker := range []bool{true, false} {
		ctx, cancel := context.WithTimeout(t.Context(), poller.Timeout)
		_, url := serveUnits(t, units, setsMarker, nil)
		_ = readCamera(ctx, url, frameTimeout, fakeSink{handleFrame: func(frame client.EncodedFrame) {
			if bytes.Count(frame.Payload, slice) == sliceCount {
				cancel()
			}
		}})
		require.ErrorIs(t, ctx.Err(), context.Canceled, "no whole frame arrived")
		cancel()
	}
}

func TestStreamWithoutPicturesFails(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), poller.Timeout)
	defer cancel()
	supplementalInformation := []byte{0x06, 0x80}
	_, url := serveUnits(t, [][]byte{supplementalInformation}, true, nil)
	err := readCamera(ctx, url, 200*time.Millisecond, fakeSink{})
	require.ErrorContains(t, err, "no picture for 200ms")
}

func TestCameraIsAskedForANeededKeyframe(t *testing.T) {
	camera, url := serveUnits(t, keyframeUnits, true, nil)
	ctx, cancel := context.WithTimeout(t.Context(), poller.Timeout)
	defer cancel()
	_ = readCamera(ctx, url, frameTimeout, fakeSink{needsKeyframe: true, handleFrame: func(client.EncodedFrame) {
		if camera.keyframeRequestCount.Load() > 0 {
			cancel()
		}
	}})
	require.ErrorIs(t, ctx.Err(), context.Canceled, "no request arrived")
}

func TestPictureIsLiveAgainAfterAStallThatTheTimestampsOmit(t *testing.T) {
	stalls := make(chan time.Duration, 1)
	_, url := serveUnits(t, keyframeUnits, true, stalls)
	field, expert, _ := startCall(t)
	field.SetStillContent(true)
	go func() { assert.NoError(t, Forward(t.Context(), field, url.String())) }()
	isHealthy := func() bool { return expert.GetStatus().Status == client.Healthy }
	poller.WaitUntil(t, "the call is healthy", isHealthy)
	stalls <- 2 * time.Second
	poller.WaitUntil(t, "the picture is late", func() bool { return expert.GetStatus().Reason == client.ReasonVideoLate })
	poller.WaitUntil(t, "the call is healthy again", isHealthy)
}

func TestFragmentWithoutItsStartIsAnErrorExceptAtTheStartOfAStream(t *testing.T) {
	assembler := unitAssembler{depacketizer: &rtph264.Decoder{PacketizationMode: 1}, handleUnits: func(uint32, [][]byte) {}}
	require.NoError(t, assembler.depacketizer.Init())
	lastFragment := []byte{0x1c, 0x41, 1, 2, 3}
	require.NoError(t, assembler.addPacket(rtp.Packet{Header: rtp.Header{Timestamp: 1}, Payload: lastFragment}))
	require.NoError(t, assembler.addPacket(rtp.Packet{Header: rtp.Header{Timestamp: 2}, Payload: keyframeUnits[2]}))
	require.Error(t, assembler.addPacket(rtp.Packet{Header: rtp.Header{Timestamp: 3}, Payload: lastFragment}))
}
