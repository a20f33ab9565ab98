package main

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/wire/token"
)

// publisherOptions make a camera with a keyframe every 2 s, whose parameter sets are only in its description.
const publisherOptions = "-nostdin -v error -re -f lavfi -i testsrc2=size=640x360:rate=25 -pix_fmt yuv420p " +
	"-c:v libx264 -threads 1 -preset veryfast -tune zerolatency -g 50 -b:v 600k -rtsp_transport tcp -f rtsp"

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

func (c *cameraServer) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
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
	require.NoError(t, camera.server.Start())
	t.Cleanup(camera.server.Close)
	return camera, &base.URL{Scheme: "rtsp", Host: camera.server.RTSPAddress, Path: "/stream"}
}

func startCamera(t *testing.T) *base.URL {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	_, url := startCameraServer(t)
	publisher := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(publisherOptions), url.String())...)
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

func TestForwardedStreamDecodesAcrossPause(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	cameraURL := startCamera(t)
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer cluster.Close()
	received := &frameLog{}
	newConfig := func(role token.Role) client.Config {
		return client.Config{
			URLs: cluster.ListURLs(), Store: client.NewDirectoryStore(t.TempDir()), Decoder: received,
			Token: func(context.Context) (string, error) { return cluster.IssueToken("rtsp", role, time.Hour) },
		}
	}
	expert, err := client.Connect(t.Context(), newConfig(token.RoleExpert))
	require.NoError(t, err)
	defer expert.Close()
	result := make(chan error, 1)
	go func() { result <- forwardCamera(t.Context(), cameraURL, newConfig(token.RoleField)) }()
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

func TestDelayedFrameKeepsItsAge(t *testing.T) {
	start, clock := time.Now(), captureClock{}
	require.Equal(t, start, clock.convertTimestamp(start, 1<<32-rtpClockRate/2))
	capturedAt := clock.convertTimestamp(start.Add(5*time.Second), rtpClockRate/2)
	require.WithinDuration(t, start.Add(time.Second), capturedAt, 2*time.Millisecond)
}

// measureFinalAge returns the age of a frame after an hour of undelayed frames, whose timestamps advance as at 30 frames/s.
func measureFinalAge(frameInterval time.Duration) time.Duration {
	start, clock := time.Now(), captureClock{}
	var age time.Duration
	for index := range time.Hour / frameInterval {
		now := start.Add(index * frameInterval)
		age = now.Sub(clock.convertTimestamp(now, uint32(index)*(rtpClockRate/30)))
	}
	return age
}

func TestCameraWithATolerableDriftStaysFresh(t *testing.T) {
	require.Less(t, measureFinalAge(1001*time.Millisecond/30), 10*time.Millisecond)
}

func TestCameraWithASlowClockStaysFresh(t *testing.T) {
	knownissue.ExpectFailure(t, "an undelayed frame counts as late")
	require.Less(t, measureFinalAge(1010*time.Millisecond/30), time.Second, "an undelayed frame counts as late")
}
