package rtspcamera

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/wire/token"
)

// publisherOptions make a camera with a keyframe every 2 s, whose parameter sets are only in its description.
const publisherOptions = "-nostdin -v error -re -f lavfi -i testsrc2=size=640x360:rate=25 -pix_fmt yuv420p " +
	"-c:v libx264 -threads 1 -preset veryfast -tune zerolatency -g 50 -b:v 600k "

var poller = testsupport.Poller{Timeout: 30 * time.Second, Interval: 20 * time.Millisecond}

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	m.Run()
}

// cameraServer serves the stream that ffmpeg publishes to it.
type cameraServer struct {
	server gortsplib.Server
	mutex  sync.Mutex
	stream *gortsplib.ServerStream
	// keyframeRequestCount counts the picture loss indications of all clients.
	keyframeRequestCount atomic.Int32
}

var _ gortsplib.ServerHandlerOnPlay = (*cameraServer)(nil)

func (c *cameraServer) getStream() (*base.Response, *gortsplib.ServerStream, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return &base.Response{StatusCode: base.StatusNotFound}, nil, nil
	}
	return &base.Response{StatusCode: base.StatusOK}, c.stream, nil
}

func (c *cameraServer) OnAnnounce(request *gortsplib.ServerHandlerOnAnnounceCtx) (*base.Response, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = &gortsplib.ServerStream{Server: &c.server, Desc: request.Description}
	return &base.Response{StatusCode: base.StatusOK}, c.stream.Initialize()
}

func (c *cameraServer) OnDescribe(
	*gortsplib.ServerHandlerOnDescribeCtx,
) (*base.Response, *gortsplib.ServerStream, error) {
	return c.getStream()
}

func (c *cameraServer) OnSetup(
	request *gortsplib.ServerHandlerOnSetupCtx,
) (*base.Response, *gortsplib.ServerStream, error) {
	if request.Session.State() == gortsplib.ServerSessionStatePreRecord {
		return &base.Response{StatusCode: base.StatusOK}, nil, nil
	}
	return c.getStream()
}

func (c *cameraServer) OnPlay(request *gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	request.Session.OnPacketRTCPAny(func(_ *description.Media, packet rtcp.Packet) {
		if _, isRequest := packet.(*rtcp.PictureLossIndication); isRequest {
			c.keyframeRequestCount.Add(1)
		}
	})
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func (c *cameraServer) OnRecord(request *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	response, stream, err := c.getStream()
	request.Session.OnPacketRTPAny(func(media *description.Media, _ format.Format, packet *rtp.Packet) {
		_ = stream.WritePacketRTP(media, packet) // It fails only once the test has closed the server.
	})
	return response, err
}

func startCameraServer(t *testing.T) (*cameraServer, *base.URL) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	camera := &cameraServer{}
	camera.server.Handler, camera.server.RTSPAddress = camera, listener.Addr().String()
	camera.server.Listen = func(string, string) (net.Listener, error) { return listener, nil }
	camera.server.DisableRTCPSenderReports = true
	require.NoError(t, camera.server.Start())
	t.Cleanup(camera.server.Close)
	return camera, &base.URL{Scheme: "rtsp", Host: camera.server.RTSPAddress, Path: "/stream"}
}

func startCamera(t *testing.T, options string) *base.URL {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	_, url := startCameraServer(t)
	publisher := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(publisherOptions+options+" -rtsp_transport tcp -f rtsp"), url.String())...)
	require.NoError(t, publisher.Start())
	t.Cleanup(func() { require.Error(t, publisher.Wait(), "ffmpeg ended before it was killed") })
	return url
}

// frameLog is a decoder that keeps every frame.
type frameLog struct {
	mutex  sync.Mutex
	frames []client.Frame
}

func (l *frameLog) Reset() {}

func (l *frameLog) Decode(frame client.Frame) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frames = append(l.frames, frame)
	return nil
}

func (l *frameLog) listFrames() []client.Frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.frames
}

// startCall returns both peers of a call, and the frames that its expert receives.
func startCall(t *testing.T) (field, expert *client.Session, received *frameLog) {
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	received = &frameLog{}
	connect := func(role token.Role) *client.Session {
		session, err := client.Connect(t.Context(), client.Config{
			Video: client.VideoConfig{Codec: client.CodecH264},
			URLs:  cluster.ListURLs(), Store: client.NewDirectoryStore(t.TempDir()), Decoder: received,
			Token: func(context.Context) (string, error) { return cluster.IssueToken("rtsp", role, time.Hour) },
		})
		require.NoError(t, err)
		t.Cleanup(func() { session.Close() })
		return session
	}
	return connect(token.RoleField), connect(token.RoleExpert), received
}

func TestUnsupportedStreamIsNamedToTheExpert(t *testing.T) {
	for expected, options := range map[string]string{
		"offers H265, but only H.264": "-c:v libx265 -x265-params log-level=none:pools=none -preset ultrafast",
		"disable B-frames":            "-x264-params bframes=2:b-adapt=0",
		"next keyframe (IDR)":         "-bsf:v filter_units=remove_types=5",
	} {
		t.Run(expected, func(t *testing.T) {
			cameraURL := startCamera(t, options)
			field, expert, _ := startCall(t)
			go func() { assert.NoError(t, Forward(t.Context(), field, cameraURL.String())) }()
			poller.WaitUntil(t, "the expert's status names the cause", func() bool {
				status := expert.GetStatus()
				return status.Reason == client.ReasonCaptureStalled && strings.Contains(status.Detail, expected)
			})
		})
	}
}

func TestForwardedStreamDecodesAcrossPause(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	cameraURL := startCamera(t, "")
	field, expert, received := startCall(t)
	result := make(chan error, 1)
	go func() { result <- Forward(t.Context(), field, cameraURL.String()) }()
	waitForVideo := func() {
		expectedCount := len(received.listFrames()) + 30
		poller.WaitUntil(t, "frames arrive in a healthy call", func() bool {
			return len(received.listFrames()) >= expectedCount && expert.GetStatus().Status == client.Healthy
		})
	}

	waitForVideo()
	require.NoError(t, expert.SetVideoPaused(true))
	time.Sleep(pauseDuration)
	require.NoError(t, expert.SetVideoPaused(false))
	waitForVideo()
	require.Equal(t, 640, expert.GetStatistics().Width)
	require.True(t, expert.GetStatus().CaptureUnverified)
	require.NoError(t, expert.Leave())
	require.NoError(t, <-result)

	var stream bytes.Buffer
	for _, frame := range received.listFrames() {
		stream.Write(frame.Payload)
	}
	decoder := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -xerror -f h264 -i - -f null -")...)
	decoder.Stdin = &stream
	diagnostics, err := decoder.CombinedOutput()
	require.Empty(t, string(diagnostics))
	require.NoError(t, err)
}
