package localcluster

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/udp"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu"
)

// firstEphemeralPort is the lowest that Linux, macOS or Windows gives a socket by default.
const firstEphemeralPort = 32768

// SFULoadSettings send the legs of each SFU from its own address, through the delays and losses between nodes.
type SFULoadSettings struct {
	MaxLegCount int
	// UsesWebRTC is false for the byte-scaled transport.
	UsesWebRTC bool
}

func (h *harness) applyLoadSettings(spec NodeSpec, config *sfu.Config) (err error) {
	settings, endpoint := spec.Settings.SFU, spec.Manifest.SFUs[spec.Index]
	if settings == nil {
		return nil
	}
	nodes, networks := slices.Concat(spec.Manifest.Signaling, spec.Manifest.Relays), slices.Clone(spec.Settings.PeerNetworks)
	for _, node := range nodes {
		networks = append(networks, node.GetNetwork())
	}
	getDelay := NewDelayFunc(spec.Settings.Regions, nodes)
	h.sfuHost, err = netem.NewCoreHost(endpoint.Base.Addr(),
		func(remote netip.AddrPort) float64 { return FindLoss(*h.losses.Load(), remote).Loss },
		func(remote netip.AddrPort) time.Duration { return getDelay(endpoint.Region, remote) }, networks)
	if config.Network, config.MaxLegCount = h.sfuHost, settings.MaxLegCount; !settings.UsesWebRTC {
		config.NewTransport = func(access *network.Access, source clock.Clock) transport.Transport { return udp.New(access, source) }
	}
	return err
}

// SetDraining starts or stops the drain of an SFU, and does not wait for its calls.
func (n *Node) SetDraining(ctx context.Context, isDraining bool) error {
	_, err := callHarness[subprocess.Empty](ctx, n, "SetDraining", isDraining)
	return err
}

// SetDraining implements [Node.SetDraining].
func (h *harness) SetDraining(isDraining bool, _ *subprocess.Empty) error {
	if h.sfu == nil {
		return errWrongRole
	}
	h.sfu.SetDraining(isDraining)
	return nil
}

// ChangeCall commits change through a signaling node.
func (n *Node) ChangeCall(ctx context.Context, change *registry.CallChange) error {
	_, err := callHarness[subprocess.Empty](ctx, n, "ChangeCall", change)
	return err
}

// ChangeCall implements [Node.ChangeCall].
func (h *harness) ChangeCall(change *registry.CallChange, _ *subprocess.Empty) error {
	if h.signaling == nil {
		return errWrongRole
	}
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	_, err := h.signaling.ChangeCall(ctx, change)
	return err
}
