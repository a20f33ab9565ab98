package rtspcamera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/galewright/galewright/client"
)

const (
	// keyframeRequestInterval lets the camera answer one request, and the link deliver the answer.
	keyframeRequestInterval = 2 * time.Second
	// lateLag makes a picture late on any link.
	lateLag = time.Second
)

var errClockStalled = errors.New("the camera's timestamps lag after a stall; checking them in a new RTSP session")

// frameSink is the part of client.LocalTrack that a camera uses.
type frameSink interface {
	ForwardFrame(capturedAt time.Time, encoded client.EncodedFrame) bool
	ReportCameraError(err error)
	NeedsKeyframe() bool
	GetStatus() client.Track
}

// stream is one RTSP session.
type stream struct {
	camera *gortsplib.Client
	media  *description.Media
	sink   frameSink
	// watchdog ends the session after timeout without a picture, and cancel at once.
	watchdog *time.Timer
	timeout  time.Duration
	cancel   context.CancelCauseFunc

	// mutex protects the fields below, which RTP and RTCP packets use.
	mutex       sync.Mutex
	assembler   unitAssembler
	clock       captureClock
	sourceID    uint32
	requestedAt time.Time
}

// readCamera passes each frame of the camera to sink, until ctx ends, or the stream fails or has no picture for timeout.
func readCamera(ctx context.Context, url *base.URL, timeout time.Duration, sink frameSink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Over UDP, one lost packet would spoil the picture until the next keyframe.
	camera := &gortsplib.Client{
		Scheme: url.Scheme, Host: url.Host, Protocol: new(gortsplib.ProtocolTCP),
		OnPacketsLost: func(count uint64) { sink.ReportCameraError(fmt.Errorf("the camera has dropped %d packets", count)) },
	}
	if err := camera.Start(); err != nil {
		return err
	}
	defer camera.Close()
	defer context.AfterFunc(ctx, camera.Close)()
	s := &stream{camera: camera, sink: sink, timeout: timeout, cancel: cancel}
	if err := s.setUp(url); err != nil {
		return err
	}
	s.watchdog = time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the camera has sent no picture for %v", timeout)) })
	defer s.watchdog.Stop()
	_, err := camera.Play(nil)
	if err == nil {
		err = camera.Wait()
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("the RTSP stream has failed: %w", err))
}

func (s *stream) setUp(url *base.URL) error {
	startedAt := time.Now()
	offer, _, err := s.camera.Describe(url)
	if err != nil {
		return fmt.Errorf("the RTSP request DESCRIBE has failed: %w", err)
	}
	describedAt := time.Now()
	var videoFormat *format.H264
	if s.media = offer.FindFormat(&videoFormat); s.media == nil {
		return fmt.Errorf("the camera offers %s, but only H.264 can be forwarded; select H.264 in its settings", describeCodecs(offer))
	}
	s.assembler.handleUnits = s.handleUnits
	if s.assembler.depacketizer, err = videoFormat.CreateDecoder(); err != nil {
		return fmt.Errorf("the camera's H.264 packets cannot be read: %w", err)
	}
	if _, err := s.camera.Setup(offer.BaseURL, s.media, 0, 0); err != nil {
		return fmt.Errorf("the RTSP request SETUP over TCP has failed: %w", err)
	}
	// A delay of the whole network path also delays the answers.
	s.clock.minLag = min(describedAt.Sub(startedAt), time.Since(describedAt))
	s.sink.ReportCameraError(nil)
	s.forwardUnits(time.Now(), [][]byte{videoFormat.SPS, videoFormat.PPS})
	s.camera.OnPacketRTP(s.media, videoFormat, s.handlePacket)
	s.camera.OnPacketRTCP(s.media, s.handleReport)
	return nil
}

func describeCodecs(offer *description.Session) string {
	var names []string
	for _, media := range offer.Medias {
		for _, offered := range media.Formats {
			if media.Type == description.MediaTypeVideo {
				name, _, _ := strings.Cut(offered.RTPMap(), "/")
				names = append(names, cmp.Or(name, "an unknown codec"))
			}
		}
	}
	return cmp.Or(strings.Join(names, " and "), "no video")
}

func (s *stream) handlePacket(packet *rtp.Packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sourceID = packet.SSRC
	if err := s.assembler.addPacket(*packet); err != nil {
		s.sink.ReportCameraError(err)
	}
}

func (s *stream) handleReport(packet rtcp.Packet) {
	if report, isReport := packet.(*rtcp.SenderReport); isReport {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.clock.addReport(report.NTPTime, report.RTPTime)
	}
}

// handleUnits takes one access unit.
func (s *stream) handleUnits(timestamp uint32, units [][]byte) {
	now := time.Now()
	if !slices.ContainsFunc(units, isPictureUnit) {
		s.forwardUnits(now, units)
		return
	}
	s.watchdog.Reset(s.timeout)
	s.forwardUnits(s.clock.convertTimestamp(now, timestamp), units)
	// A new session interrupts the picture, so a lag that leaves it fresh stays.
	if lag := s.clock.getUnexplainedLag(); lag >= lateLag || lag > 0 && s.sink.GetStatus().Reason == client.ReasonVideoLate {
		s.cancel(errClockStalled)
	}
	if now.Sub(s.requestedAt) >= keyframeRequestInterval && s.sink.NeedsKeyframe() {
		s.requestedAt = now
		// A camera may ignore the request, and a failed connection ends the stream by itself.
		_ = s.camera.WritePacketRTCP(s.media, &rtcp.PictureLossIndication{MediaSSRC: s.sourceID})
	}
}

// forwardUnits omits the units that no decoder needs, such as the filler of a constant bitrate.
func (s *stream) forwardUnits(capturedAt time.Time, units [][]byte) {
	units = slices.DeleteFunc(units, func(unit []byte) bool {
		return !isPictureUnit(unit) && getUnitType(unit) != h264.NALUTypeSPS && getUnitType(unit) != h264.NALUTypePPS
	})
	if payload, err := h264.AnnexB(units).Marshal(); err == nil && len(units) > 0 {
		s.sink.ForwardFrame(capturedAt, client.EncodedFrame{Payload: payload})
	}
}

func getUnitType(unit []byte) h264.NALUType {
	if len(unit) == 0 {
		return 0
	}
	return h264.NALUType(unit[0] & 0x1f)
}

func isPictureUnit(unit []byte) bool {
	return getUnitType(unit) == h264.NALUTypeIDR || getUnitType(unit) == h264.NALUTypeNonIDR
}
