package deployment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/admin/api"
)

const (
	fileSize   = 100_000
	timeLayout = "15:04:05.000"
	// stallThreshold is the gap between decoded frames that counts as a stall.
	stallThreshold = time.Second
)

var video = scenario.Video{FPS: 15, MinKbps: 250, MaxKbps: 300, KeyframeRatio: 6}

// call is a WebRTC session whose field peer sends video and one file a second.
type call struct {
	client.Decoder
	cluster        *cluster
	id, url, inbox string
	expectedPath   client.PathKind
	field, expert  *client.Session
	// holdsFiles stops new files, so that the call commits nothing.
	holdsFiles atomic.Bool

	// mutex protects the fields below.
	mutex sync.Mutex
	// isMonitored is set once the call is established. Only then are interruptions and gaps recorded.
	isMonitored                    bool
	interruptions                  []string
	decodedAt                      time.Time
	longestFrameGap                time.Duration
	frameCount, completedFileCount int
}

// isolatedNetwork drops the datagrams from one address, which leaves a call only relays.
type isolatedNetwork struct {
	network.Host
	blocked netip.Addr
}

func (n isolatedNetwork) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	return n.Host.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
		if source.Addr() != n.blocked {
			receive(packet, source)
		}
	})
}

// startCalls establishes count calls, every second one through a relay.
func (c *cluster) startCalls(prefix string, count int) []*call {
	fieldAddress, expertAddress := netip.MustParseAddr("10.2.0.1"), netip.MustParseAddr("10.3.0.1")
	var calls []*call
	for index := range count {
		started := &call{
			Decoder: models.NewDecoder(), cluster: c, id: fmt.Sprint(prefix, "-", index), inbox: c.t.TempDir(),
			url:          cmp.Or(c.proxyURL, "wss://"+c.nodes[index%*signalingCount].host+":7400"),
			expectedPath: []client.PathKind{client.PathRelay, client.PathDirect}[index%2],
		}
		started.expert = started.connectPeer("expert", started.inbox, expertAddress, fieldAddress)
		started.field = started.connectPeer("field", c.t.TempDir(), fieldAddress, expertAddress)
		go started.sendMedia()
		calls = append(calls, started)
	}
	waitForProgress(c.t, calls)
	for _, started := range calls {
		started.mutex.Lock()
		started.isMonitored = true
		started.mutex.Unlock()
	}
	return calls
}

func (c *call) connectPeer(role, directory string, local, remote netip.Addr) *client.Session {
	peerNetwork := isolatedNetwork{Host: network.Host{Interfaces: []netip.Addr{local}}}
	if c.expectedPath == client.PathRelay {
		peerNetwork.blocked = remote
	}
	session, err := client.Connect(c.cluster.t.Context(), client.Config{
		URLs: []string{c.url},
		Token: func(ctx context.Context) (string, error) {
			issued, err := c.cluster.operator.Load().api.CreateToken(ctx, c.id, api.TokenRequest{Role: role})
			return issued.Token, err
		},
		Store: client.NewDirectoryStore(directory), Network: peerNetwork, Dialer: c, Decoder: c,
		Video:      client.VideoConfig{MaxBitrate: client.Bitrate(video.MaxKbps * 1000)},
		OpenSource: func(locator string) (io.ReaderAt, error) { return models.NewContent(locator, fileSize), nil },
		Events: client.Events{
			StatusChanged:      func(status client.Status) { c.recordStatus(role, status) },
			TransferProgressed: c.recordProgress,
		},
	})
	require.NoError(c.cluster.t, err)
	c.cluster.t.Cleanup(func() { assert.NoError(c.cluster.t, session.Close()) })
	return session
}

// DialSocket trusts the newest ca.pem, as the clients of a cluster with generated public certificates must.
func (c *call) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (client.Socket, error) {
	return client.NewWebSocketDialer(nil, c.cluster.operator.Load().tls).DialSocket(ctx, nodeURL, local)
}

func (c *call) getFileName(index int) string { return fmt.Sprint(c.id, "-file-", index) }

func (c *call) sendMedia() {
	encodeFrame, sentFileCount := models.NewEncoder(video), 0
	for ticks := time.Tick(time.Second / time.Duration(video.FPS)); ; {
		select {
		case <-c.field.Done():
			return
		case <-ticks:
		}
		if plan, encode := c.field.PlanCapturedFrame(client.Capture{Time: time.Now()}); encode {
			c.field.SendFrame(plan, encodeFrame(plan))
		}
		if c.holdsFiles.Load() {
			continue
		}
		if frameCount, completedFileCount := c.getCounts(); completedFileCount == sentFileCount &&
			frameCount > sentFileCount*int(video.FPS) {
			go c.sendFile(c.getFileName(sentFileCount))
			sentFileCount++
		}
	}
}

func (c *call) sendFile(name string) {
	if _, err := c.field.SendSource(client.Source{Name: name, Locator: name, Size: fileSize}); err != nil {
		c.recordInterruption("send", name, err)
	}
}

func (c *call) Decode(frame client.Frame) error {
	if err := c.Decoder.Decode(frame); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMonitored {
		c.longestFrameGap = max(c.longestFrameGap, time.Since(c.decodedAt))
	}
	c.decodedAt = time.Now()
	c.frameCount++
	return nil
}

func (c *call) recordInterruption(details ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMonitored {
		c.interruptions = append(c.interruptions, fmt.Sprint(time.Now().Format(timeLayout), " ", details))
	}
}

func (c *call) recordStatus(role string, status client.Status) {
	if status.Status != client.Healthy {
		c.recordInterruption(role, status.Status, status.Reason)
	}
}

func (c *call) recordProgress(progress client.Progress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if progress.State == client.TransferCompleted && progress.File.Name == c.getFileName(c.completedFileCount) {
		c.completedFileCount++
	}
}

func (c *call) getCounts() (frameCount, completedFileCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.frameCount, c.completedFileCount
}

func (c *call) isHealthy() bool {
	field, expert := c.field.GetStatus(), c.expert.GetStatus()
	return field.Status == client.Healthy && expert.Status == client.Healthy && field.Path == c.expectedPath
}

// waitForProgress waits until each call is healthy, and has delivered 2 s of video and a whole
// new file. A file completes only if both peers can write to the registry.
func waitForProgress(t *testing.T, calls []*call) {
	frameCounts, fileCounts := make([]int, len(calls)), make([]int, len(calls))
	for index, c := range calls {
		frameCounts[index], fileCounts[index] = c.getCounts()
	}
	for index, c := range calls {
		waitUntil(t, c.id+" has made progress", func() bool {
			frameCount, fileCount := c.getCounts()
			return frameCount >= frameCounts[index]+2*int(video.FPS) && fileCount >= fileCounts[index]+2 &&
				c.isHealthy()
		})
	}
}

// verifyUninterrupted fails if a peer has ever shown another status than healthy, a picture has stalled, or a file
// differs.
func verifyUninterrupted(t *testing.T, calls []*call) {
	waitForProgress(t, calls)
	var longestFrameGap time.Duration
	totalFileCount := 0
	for _, c := range calls {
		c.mutex.Lock()
		assert.Empty(t, c.interruptions, c.id)
		assert.Less(t, c.longestFrameGap, stallThreshold, c.id)
		longestFrameGap = max(longestFrameGap, c.longestFrameGap)
		c.mutex.Unlock()
		totalFileCount += c.verifyFiles()
	}
	t.Logf(
		"%d calls, %d files, longest gap between decoded frames %v", len(calls), totalFileCount,
		longestFrameGap.Round(time.Millisecond),
	)
}

func (c *call) verifyFiles() (fileCount int) {
	_, fileCount = c.getCounts()
	for index := range fileCount {
		expected, err := io.ReadAll(models.NewContent(c.getFileName(index), fileSize))
		require.NoError(c.cluster.t, err)
		received, err := os.ReadFile(filepath.Join(c.inbox, c.getFileName(index)))
		require.NoError(c.cluster.t, err)
		require.True(c.cluster.t, bytes.Equal(expected, received), "%s differs", c.getFileName(index))
	}
	return fileCount
}
