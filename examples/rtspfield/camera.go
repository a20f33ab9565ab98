package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp"

	"github.com/galewright/galewright/client"
)

const (
	rtpClockRate = 90_000
	// maxDriftDivisor lets the camera's clock run slow by one part in that many.
	maxDriftDivisor = 1000
)

// readCamera passes each frame of the camera to handleFrame, until ctx ends, or the stream fails or has no picture for timeout.
func readCamera(
	ctx context.Context, url *base.URL, timeout time.Duration, handleFrame func(time.Time, client.EncodedFrame),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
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
	watchdog := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the camera has sent no picture for %v", timeout)) })
	defer watchdog.Stop()
	assembler := unitAssembler{depacketizer: depacketizer, handleUnits: func(timestamp uint32, units [][]byte) {
		if slices.ContainsFunc(units, isPictureUnit) {
			watchdog.Reset(timeout)
		}
		if frame, isUsable := builder.buildFrame(units); isUsable {
			handleFrame(clock.convertTimestamp(time.Now(), timestamp), frame)
		}
	}}
	camera.OnPacketRTP(media, videoFormat, func(packet *rtp.Packet) {
		if !assembler.addPacket(*packet) {
			builder.isChainIntact = false
		}
	})
	if _, err = camera.Play(nil); err == nil {
		err = camera.Wait()
	}
	return cmp.Or(context.Cause(ctx), err)
}

func isPictureUnit(unit []byte) bool {
	unitType := h264.NALUType(unit[0] & 0x1f)
	return unitType == h264.NALUTypeIDR || unitType == h264.NALUTypeNonIDR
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
