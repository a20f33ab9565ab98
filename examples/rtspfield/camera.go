package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp"

	"github.com/galewright/galewright/client"
)

const (
	rtpClockRate = 90_000
	// maxDriftDivisor lets the camera's clock run slow by one part in that many.
	maxDriftDivisor = 1000
)

// readCamera passes each frame of the camera to handleFrame, until ctx ends or the stream fails.
func readCamera(ctx context.Context, url *base.URL, handleFrame func(time.Time, client.EncodedFrame)) error {
	// Over UDP, one lost packet would spoil the picture until the next keyframe.
	camera := gortsplib.Client{Scheme: url.Scheme, Host: url.Host, Protocol: new(gortsplib.ProtocolTCP)}
	if err := camera.Start(); err != nil {
		return err
	}
	defer camera.Close()
	defer context.AfterFunc(ctx, camera.Close)()
	description, _, err := camera.Describe(url)
	if err != nil {
		return err
	}
	var videoFormat *format.H264
	media := description.FindFormat(&videoFormat)
	if media == nil {
		return errors.New("the camera offers no H.264 stream")
	}
	depacketizer, err := videoFormat.CreateDecoder()
	if err != nil {
		return err
	}
	if _, err := camera.Setup(description.BaseURL, media, 0, 0); err != nil {
		return err
	}
	builder, clock := frameBuilder{sps: videoFormat.SPS, pps: videoFormat.PPS}, captureClock{}
	camera.OnPacketRTP(media, videoFormat, func(packet *rtp.Packet) {
		units, err := depacketizer.Decode(packet)
		if err != nil {
			builder.isChainIntact = builder.isChainIntact && errors.Is(err, rtph264.ErrMorePacketsNeeded)
		} else if frame, isUsable := builder.buildFrame(units); isUsable {
			handleFrame(clock.convertTimestamp(time.Now(), packet.Timestamp), frame)
		}
	})
	if _, err := camera.Play(nil); err != nil {
		return err
	}
	return camera.Wait()
}

// frameBuilder puts the parameter sets before each keyframe, because a camera may send them only once.
type frameBuilder struct {
	sps, pps      []byte
	isChainIntact bool
}

// buildFrame returns false unless units, an access unit, has a picture whose references were all returned.
func (b *frameBuilder) buildFrame(units [][]byte) (client.EncodedFrame, bool) {
	var pictureUnits h264.AnnexB
	for _, unit := range units {
		switch unitType := h264.NALUType(unit[0] & 0x1f); unitType {
		case h264.NALUTypeSPS:
			b.sps = slices.Clone(unit)
		case h264.NALUTypePPS:
			b.pps = slices.Clone(unit)
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			pictureUnits = append(pictureUnits, unit)
		default:
		}
	}
	isKeyframe := h264.IsRandomAccess(pictureUnits)
	if isKeyframe {
		pictureUnits, b.isChainIntact = append(h264.AnnexB{b.sps, b.pps}, pictureUnits...), true
	}
	payload, err := pictureUnits.Marshal()
	return client.EncodedFrame{Payload: payload, Keyframe: isKeyframe},
		err == nil && len(pictureUnits) > 0 && b.isChainIntact
}

// captureClock converts RTP timestamps to local time. The frame that arrived soonest fixes
// the offset, so a frame that waited in the camera's network keeps its age.
type captureClock struct {
	capturedAt time.Time
	timestamp  uint32
}

func (c *captureClock) convertTimestamp(now time.Time, timestamp uint32) time.Time {
	interval := time.Duration(timestamp-c.timestamp) * time.Second / rtpClockRate
	expectedAt := c.capturedAt.Add(interval + interval/maxDriftDivisor)
	if c.capturedAt.IsZero() || interval == 0 || expectedAt.After(now) {
		expectedAt = now
	}
	c.capturedAt, c.timestamp = expectedAt, timestamp
	return expectedAt
}
