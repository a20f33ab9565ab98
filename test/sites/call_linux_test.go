package sites

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/rpc"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

const fileName = "scan.bin"

// call is one session and the machines of its peers. Each test gives them their uplinks.
type call struct {
	t             *testing.T
	field, expert *peer
}

type peer struct {
	*machine
	options PeerOptions
	service *rpc.Client
}

// newUnlinkedCall returns a call whose machines have no uplinks.
func newUnlinkedCall(t *testing.T, nodes *cluster) *call {
	runInParallel(t)
	return newSerialCall(t, nodes)
}

// newSerialCall is newUnlinkedCall for a subtest that must not run beside the others.
func newSerialCall(t *testing.T, nodes *cluster) *call {
	nodes.requireStarted(t)
	c := &call{t: t, field: &peer{machine: newMachine(t)}, expert: &peer{machine: newMachine(t)}}
	for role, p := range map[string]*peer{"field": c.field, "expert": c.expert} {
		p.environment = []string{
			"GALEWRIGHT_URL=" + nodes.getNodeURL(1),
			"GALEWRIGHT_CA_FILE=" + nodes.getPath("operator/ca.pem"),
			"GALEWRIGHT_TOKEN=" + nodes.issueToken(t, c.field.name, role),
			"HOME=" + p.directory,
		}
	}
	return c
}

// newCall returns a call whose expert is in an office near the core.
func newCall(t *testing.T, nodes *cluster) *call {
	c := newUnlinkedCall(t, nodes)
	c.expert.addOfficeUplink(uplinkOptions{})
	return c
}

func (m *machine) addOfficeUplink(options uplinkOptions) {
	options.roundTrip, options.rate = 2*time.Millisecond, 100_000_000
	m.addUplink(options)
}

func (p *peer) startApplication(label string) {
	command := p.buildProgram(os.Args[0], peerProgram.Name)
	input, err := command.StdinPipe()
	require.NoError(p.t, err)
	output, err := command.StdoutPipe()
	require.NoError(p.t, err)
	startProcess(p.t, label, command)
	p.service = subprocess.NewClient(struct {
		io.Reader
		io.WriteCloser
	}{output, input})
	p.callMethod("Connect", p.options)
	p.t.Cleanup(func() {
		if p.t.Failed() {
			p.t.Logf("final state of %s: %+v", label, p.getState())
		}
	})
}

func (p *peer) callMethod(method string, argument any) {
	_, err := subprocess.Call[subprocess.Empty](p.t.Context(), p.service, method, argument)
	require.NoError(p.t, err)
}

func (p *peer) getState() PeerState {
	state, err := subprocess.Call[PeerState](context.Background(), p.service, "GetState", subprocess.Empty{})
	require.NoError(p.t, err)
	return state
}

func (c *call) disableVideo() {
	c.field.options.Video.Disabled, c.expert.options.Video.Disabled = true, true
}

// connectPeers returns the time from the start of the field peer until both peers are healthy.
func (c *call) connectPeers(timeout time.Duration) time.Duration {
	c.t.Helper()
	c.expert.startApplication("expert")
	c.field.startApplication("field")
	return waitUntil(c.t, timeout, "both peers are healthy", c.isHealthy)
}

func (c *call) isHealthy() bool {
	return c.field.getState().Status.Status == client.Healthy && c.expert.getState().Status.Status == client.Healthy
}

// waitForMedia waits until duration's worth of video, and of audio in both directions, has arrived.
func (c *call) waitForMedia(duration time.Duration) {
	c.t.Helper()
	frameCount, audioCount := int(duration.Seconds()*frameRate), int(duration/audioInterval)
	if c.field.options.Video.Disabled {
		frameCount = 0
	}
	fieldBefore, expertBefore := c.field.getState(), c.expert.getState()
	waitUntil(c.t, duration+recoveryTimeout, "media has arrived and both peers are healthy", func() bool {
		field, expert := c.field.getState(), c.expert.getState()
		return expert.FrameCount-expertBefore.FrameCount >= frameCount && c.isHealthy() &&
			min(field.AudioCount-fieldBefore.AudioCount, expert.AudioCount-expertBefore.AudioCount) >= audioCount
	})
}

func (c *call) writeFile(size int) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.field.directory, fileName), content, 0o600))
}

func (c *call) startFile(size int) {
	c.writeFile(size)
	c.field.callMethod("SendFile", fileName)
}

// waitForFile returns the time until the expert had an identical copy.
func (c *call) waitForFile(timeout time.Duration) time.Duration {
	c.t.Helper()
	duration := waitUntil(c.t, timeout, "the transfer has completed", func() bool {
		return c.field.getState().TransferState == client.TransferCompleted
	})
	c.requireIdenticalCopy()
	return duration
}

func (c *call) requireIdenticalCopy() {
	sent, err := os.ReadFile(filepath.Join(c.field.directory, fileName))
	require.NoError(c.t, err)
	received, err := os.ReadFile(filepath.Join(c.expert.directory, "inbox", fileName))
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(sent, received), "the copy differs")
}

// waitForUplink returns the times until the field peer's media, and its signaling too, use the uplink called name.
func (c *call) waitForUplink(name string, u *uplink) (mediaDelay, signalingDelay time.Duration) {
	c.t.Helper()
	mediaDelay = waitUntil(c.t, 2*recoveryTimeout, "media uses "+name, func() bool {
		return c.field.getState().Status.Uplink == name
	})
	return mediaDelay, mediaDelay + waitUntil(c.t, recoveryTimeout, "signaling uses "+name, func() bool {
		return c.field.isSignalingOn(u)
	})
}
