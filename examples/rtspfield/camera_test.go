package main

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

// serveUnits starts a camera that repeats one access unit, with one packet for each of units.
func serveUnits(t *testing.T, units [][]byte, setsMarker bool) *base.URL {
	camera, url := startCameraServer(t)
	media := &description.Media{Type: description.MediaTypeVideo, Formats: []format.Format{&format.H264{PayloadTyp: 96, PacketizationMode: 1}}}
	_, err := camera.OnAnnounce(&gortsplib.ServerHandlerOnAnnounceCtx{Description: &description.Session{Medias: []*description.Media{media}}})
	require.NoError(t, err)
	go func() {
		header := rtp.Header{Version: 2, PayloadType: 96}
		for ticks := time.Tick(40 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			header.Timestamp += rtpClockRate / 25
			for index, unit := range units {
				header.SequenceNumber, header.Marker = header.SequenceNumber+1, setsMarker && index == len(units)-1
				_ = camera.stream.WritePacketRTP(media, &rtp.Packet{Header: header, Payload: unit}) // It fails only after the test.
			}
		}
	}()
	return url
}

func TestFrameWithManySlicesIsForwardedWhole(t *testing.T) {
	const sliceCount = 120
	slice := []byte{0x65, 0x88, 1, 2, 3}
	units := [][]byte{{0x67, 0x42, 0xc0, 0x1e}, {0x68, 0xce, 0x3c, 0x80}}
	for range sliceCount {
		units = append(units, slice)
	}
	for _, setsMarker := range []bool{true, false} {
		ctx, cancel := context.WithTimeout(t.Context(), poller.Timeout)
		_ = readCamera(ctx, serveUnits(t, units, setsMarker), frameTimeout, func(_ time.Time, frame client.EncodedFrame) {
			if frame.Keyframe && bytes.Count(frame.Payload, slice) == sliceCount {
				cancel()
			}
		})
		require.ErrorIs(t, ctx.Err(), context.Canceled, "no whole frame arrived")
		cancel()
	}
}

func TestStreamWithoutPicturesFails(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), poller.Timeout)
	defer cancel()
	supplementalInformation := []byte{0x06, 0x80}
	err := readCamera(ctx, serveUnits(t, [][]byte{supplementalInformation}, true), 200*time.Millisecond, nil)
	require.ErrorContains(t, err, "no picture for 200ms")
}
