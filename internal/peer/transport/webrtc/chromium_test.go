package webrtc

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// echoPeer sends everything that it receives on the path of another echoPeer.
type echoPeer struct {
	path         transport.Path
	other        *echoPeer
	descriptions chan []byte
	failures     chan error
}

func (p *echoPeer) DescriptionChanged(description transport.LocalDescription) {
	p.descriptions <- description.Payload
}
func (p *echoPeer) DatagramsReceived(datagrams []wire.Datagram) {
	p.other.path.SendDatagrams(datagrams)
}
func (p *echoPeer) PathFailed(err error)           { p.failures <- err }
func (p *echoPeer) FrameReceived(frame wire.Frame) { p.other.path.SendFrame(frame) }
func (p *echoPeer) AudioReceived(packet []byte)    { p.other.path.SendAudio(packet, 20*time.Millisecond) }

func (*echoPeer) PathConnected()                              {}
func (*echoPeer) RouteChanged()                               {}
func (*echoPeer) KeyframeNeeded()                             {}
func (*echoPeer) VideoPacketsReceived(transport.VideoArrival) {}

func openEchoPeer(t *testing.T, role wire.Role) *echoPeer {
	peer := &echoPeer{descriptions: make(chan []byte, 1), failures: make(chan error, 1)}
	var err error
	peer.path, err = newTransport(transporttest.Loopback, nil).OpenPath(role, &wire.PathConfig{Kind: wire.PathKind_DIRECT}, peer)
	require.NoError(t, err)
	t.Cleanup(peer.path.Close)
	return peer
}

func (p *echoPeer) serveDescriptions(t *testing.T, routes *http.ServeMux, prefix string) {
	routes.HandleFunc(prefix+"/local", func(response http.ResponseWriter, _ *http.Request) {
		_, err := response.Write(<-p.descriptions)
		assert.NoError(t, err)
	})
	routes.HandleFunc(prefix+"/remote", func(_ http.ResponseWriter, request *http.Request) {
		description, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		p.path.SetRemoteDescription(description)
	})
}

type browserReport struct {
	Failure                                                            string
	DatagramCount, DecodedFrameCount, AudioPacketCount, RoundTripCount int
	TargetBitrate                                                      float64
}

func startChromium(t *testing.T, executable, url string) {
	command := exec.Command(executable, "--headless", "--no-sandbox", "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream",
		"--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter", "--disable-background-networking",
		"--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", url)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		t.Log("Chromium exited:", command.Wait())
	})
}

// Chromium is both the field peer and the expert, with a Go peer of the opposite role facing each.
func TestChromiumDecodesItsEchoAndRaisesItsBitrate(t *testing.T) {
	executable := os.Getenv("GALEWRIGHT_TEST_CHROMIUM")
	if executable == "" {
		t.Skip("GALEWRIGHT_TEST_CHROMIUM does not name a Chromium executable")
	}
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServer(http.Dir("testdata")))
	expert, field := openEchoPeer(t, wire.Role_EXPERT), openEchoPeer(t, wire.Role_FIELD)
	expert.serveDescriptions(t, routes, "/expert")
	field.serveDescriptions(t, routes, "/field")
	expert.other, field.other = field, expert
	reports := make(chan browserReport, 1000)
	routes.HandleFunc("/report", func(_ http.ResponseWriter, request *http.Request) {
		var report browserReport
		if json.NewDecoder(request.Body).Decode(&report) == nil {
			reports <- report
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	startChromium(t, executable, server.URL+"/echo.html")

	var report browserReport
	timeout := time.After(30 * time.Second)
	// Without transport-wide feedback Chromium stays near its start rate of 300 kbit/s.
	for min(report.DatagramCount, report.DecodedFrameCount, report.AudioPacketCount) < 30 || report.RoundTripCount == 0 || report.TargetBitrate < 1e6 {
		select {
		case report = <-reports:
			require.Empty(t, report.Failure)
		case <-timeout:
			t.Fatalf("timed out; the last report was %+v", report)
		}
	}
	t.Logf("%+v", report)
}
