package netem

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// coreScenario describes one host whose link has no delay and no effective limit.
const coreScenario = `{
  version: 1, name: core, seed: 1, duration_s: 1, region: 1, events: [], expect: [],
  cluster: {signaling: 1, relay: 1, admission_per_s: 1, relay_mbps: 1},
  video: {fps: 1, min_kbps: 1, max_kbps: 1, keyframe_ratio: 1},
  links: {core: {up_kbps: 100000000, down_kbps: 100000000, rtt_ms: 0, queue_bytes: 1000000000}},
  groups: {nodes: {sessions: 1, field_links: [core], expert_link: core}}}`

// LossyDialer opens TCP connections inside the core network that lose packets in
// both directions and retransmit like those of a [Host].
type LossyDialer struct{ host *Host }

// NewLossyDialer returns a dialer for loopback and allowedPrefixes. getLoss is called
// for each packet, as in [Shaper.SetRemoteLoss], and so is getDelay, which returns a one-way delay.
func NewLossyDialer(
	getLoss func(remote netip.AddrPort) float64, getDelay func(remote netip.AddrPort) time.Duration,
	allowedPrefixes []netip.Prefix,
) (*LossyDialer, error) {
	host, err := openCoreHost(netip.IPv4Unspecified(), getLoss, getDelay, allowedPrefixes, 0)
	if err != nil {
		return nil, err
	}
	return &LossyDialer{host}, nil
}

// NewCoreHost is NewLossyDialer for a node that also uses UDP, from address. The host lasts as long as the process.
func NewCoreHost(
	address netip.Addr, getLoss func(remote netip.AddrPort) float64, getDelay func(remote netip.AddrPort) time.Duration,
	allowedPrefixes []netip.Prefix,
) (*Host, error) {
	return openCoreHost(address, getLoss, getDelay, allowedPrefixes, peerTickInterval)
}

func openCoreHost(
	address netip.Addr, getLoss func(netip.AddrPort) float64, getDelay func(netip.AddrPort) time.Duration,
	allowedPrefixes []netip.Prefix, tickInterval time.Duration,
) (*Host, error) {
	plan, err := scenario.ParsePlan([]byte(coreScenario))
	if err != nil {
		return nil, err
	}
	shaper, err := openShaper(Config{
		Plan:            plan,
		PublicPrefix:    netip.PrefixFrom(address, 32),
		AllowedPrefixes: allowedPrefixes,
		Classify:        func(netip.AddrPort) scenario.Path { return scenario.PathControl },
		GetNodeDelay:    func(_ int, remote netip.AddrPort) time.Duration { return getDelay(remote) },
	}, tickInterval)
	if err != nil {
		return nil, err
	}
	shaper.SetRemoteLoss(getLoss)
	return shaper.NewHost(0, scenario.Field), nil
}

// DialContext connects to address over TCP, whatever the network argument.
func (d *LossyDialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return d.host.DialTCP(ctx, netip.Addr{}, address)
}

// Close ends all connections.
func (d *LossyDialer) Close() error { return d.host.shaper.Close() }
