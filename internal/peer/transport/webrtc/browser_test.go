package webrtc

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/harness/transporttest"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/udp"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// pageTimeout covers Chromium's start and the waits of testdata/echo.html, each of which has its own timeout.
const pageTimeout = time.Minute

// removeKey makes an offer look like a browser's.
func removeKey(description []byte) []byte {
	return regexp.MustCompile(`a=x-key:.*\n`).ReplaceAll(description, nil)
}

type dtlsTransport struct{ transport.Transport }

func (t dtlsTransport) OpenPath(role wire.Role, config *wire.PathConfig, h transport.Handler) (transport.Path, error) {
	path, err := t.Transport.OpenPath(role, config, h)
	return dtlsPath{path}, err
}

type dtlsPath struct{ transport.Path }

func (p dtlsPath) SetRemoteDescription(payload []byte) {
	p.Path.SetRemoteDescription(removeKey(payload))
}

func newDTLSTransport(access *network.Access, relayTLS *tls.Config) transport.Transport {
	return dtlsTransport{newTransport(access, relayTLS)}
}

func TestConformanceWithDTLS(t *testing.T) {
	t.Parallel()
	transporttest.RunSuite(t, newDTLSTransport)
}

func TestMeasurementsWithDTLS(t *testing.T) { transporttest.RunMeasurements(t, newDTLSTransport) }

// blockingNetwork drops the packets from each address that is a key of blockedSources.
type blockingNetwork struct {
	network.Network
	network.UplinkLister
	blockedSources *sync.Map
}

func (n blockingNetwork) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	return n.Network.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
		if _, isBlocked := n.blockedSources.Load(source.String()); !isBlocked {
			receive(packet, source)
		}
	})
}

// echoPeer returns each datagram on its route.
type echoPeer struct {
	path           transport.Path
	descriptions   chan []byte
	routes         chan transport.Route
	failures       chan error
	blockedSources sync.Map
}

func (p *echoPeer) DescriptionChanged(local transport.LocalDescription) {
	p.descriptions <- local.Payload
}
func (p *echoPeer) RouteOpened(route transport.Route) { p.routes <- route }
func (p *echoPeer) PathFailed(err error)              { p.failures <- err }
func (*echoPeer) RouteClosed(transport.RouteID)       {}
func (*echoPeer) RouteFailed(transport.RouteFailure)  {}

func (p *echoPeer) DatagramsReceived(route transport.RouteID, datagrams []wire.Datagram) {
	p.path.SendDatagrams(route, datagrams)
}

func openEchoPeer(t *testing.T, factory transporttest.Factory, role wire.Role) *echoPeer {
	peer := &echoPeer{
		descriptions: make(chan []byte, 1), routes: make(chan transport.Route, 100), failures: make(chan error, 1),
	}
	loopback := transporttest.NewLoopback()
	sockets := blockingNetwork{loopback, loopback.(network.UplinkLister), &peer.blockedSources}
	tested := factory(network.NewAccess(sockets, clock.NewSystem()), nil)
	var err error
	peer.path, err = tested.OpenPath(role, &wire.PathConfig{Kind: wire.PathKind_DIRECT}, peer)
	require.NoError(t, err)
	t.Cleanup(peer.path.Close)
	return peer
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testsupport.Timeout):
		t.Fatal("no value within", testsupport.Timeout)
	}
	return value
}

func TestLightTransportHasTheSameSizes(t *testing.T) {
	measureSizes := func(factory transporttest.Factory) []int {
		expert, field := openEchoPeer(t, factory, wire.Role_EXPERT), openEchoPeer(t, factory, wire.Role_FIELD)
		offer := receiveValue(t, expert.descriptions)
		field.path.SetRemoteDescription(offer)
		answer := receiveValue(t, field.descriptions)
		expert.path.SetRemoteDescription(answer)
		candidates := regexp.MustCompile(`a=candidate:.*\n`)
		overhead := receiveValue(t, field.routes).Overhead
		return []int{len(candidates.ReplaceAll(offer, nil)), len(candidates.ReplaceAll(answer, nil)), overhead}
	}
	newLightTransport := func(access *network.Access, _ *tls.Config) transport.Transport {
		return udp.New(access, clock.NewSystem())
	}
	require.Equal(t, measureSizes(newTransport), measureSizes(newLightTransport))
}

func TestCertificateThatDiffersFromTheDescriptionFailsThePath(t *testing.T) {
	for _, verifier := range []wire.Role{wire.Role_EXPERT, wire.Role_FIELD} {
		peers := map[wire.Role]*echoPeer{}
		for _, role := range []wire.Role{wire.Role_EXPERT, wire.Role_FIELD} {
			peers[role] = openEchoPeer(t, newDTLSTransport, role)
		}
		for _, roles := range [][2]wire.Role{{wire.Role_EXPERT, wire.Role_FIELD}, {wire.Role_FIELD, wire.Role_EXPERT}} {
			description := receiveValue(t, peers[roles[0]].descriptions)
			if roles[1] == verifier {
				wrongFingerprint := []byte("a=fingerprint:sha-256 00" + strings.Repeat(":00", 31))
				description = regexp.MustCompile(`a=fingerprint:\S+ \S+`).ReplaceAll(description, wrongFingerprint)
			}
			peers[roles[1]].path.SetRemoteDescription(description)
		}
		require.ErrorContains(t, receiveValue(t, peers[verifier].failures), "fingerprint")
		require.Empty(t, peers[verifier].routes)
	}
}

func startChromium(t *testing.T, executable, url string) {
	command := exec.Command(executable, "--headless", "--no-sandbox", "--no-proxy-server",
		"--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream", "--allow-loopback-in-peer-connection",
		"--disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter", "--disable-background-networking",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", url)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		t.Log("Chromium exited:", command.Wait())
	})
}

func TestChromiumReceivesItsEchoBeforeAndAfterAnICERestart(t *testing.T) {
	checkChromiumEcho(t, newTransport, "/echo.html?restart")
}

func TestChromiumReceivesItsEchoAfterALongGap(t *testing.T) {
	checkChromiumEcho(t, newGapTransport, "/echo.html")
}

// The page follows docs/transport.md, and shares no code with the browser SDK.
func checkChromiumEcho(t *testing.T, factory transporttest.Factory, pagePath string) {
	executable := os.Getenv("GALEWRIGHT_TEST_CHROMIUM")
	if executable == "" {
		t.Skip("GALEWRIGHT_TEST_CHROMIUM does not name a Chromium executable")
	}
	mux, results := http.NewServeMux(), make(chan string, 1)
	mux.Handle("/", http.FileServer(http.Dir("testdata")))
	handlePost := func(pattern string, handle func(body []byte) []byte) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			_, err = response.Write(handle(body))
			assert.NoError(t, err)
		})
	}
	for _, carrierName := range []string{"lane", "channel"} {
		for browserRole, role := range map[string]wire.Role{"field": wire.Role_EXPERT, "expert": wire.Role_FIELD} {
			peer, prefix := openEchoPeer(t, factory, role), "/"+browserRole+"/"+carrierName
			handlePost(prefix+"/get", func([]byte) []byte { return <-peer.descriptions })
			handlePost(prefix+"/set", func(body []byte) []byte { peer.path.SetRemoteDescription(body); return nil })
			handlePost(prefix+"/block", func(body []byte) []byte {
				for address := range strings.FieldsSeq(string(body)) {
					peer.blockedSources.Store(address, true)
				}
				return nil
			})
		}
	}
	handlePost("/result", func(body []byte) []byte { results <- string(body); return nil })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	startChromium(t, executable, server.URL+pagePath)
	select {
	case result := <-results:
		require.Equal(t, "passed", result)
	case <-time.After(pageTimeout):
		t.Fatal("the page has posted no result within", pageTimeout)
	}
}
