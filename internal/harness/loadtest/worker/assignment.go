package worker

import (
	"net/netip"
	"net/url"
	"slices"
	"strconv"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire/token"
)

// Assignment is all that a worker needs for one run.
type Assignment struct {
	Workload
	Target Target
	// PeerNetwork holds the public addresses of the worker's peers.
	PeerNetwork netip.Prefix
	// SessionPrefix and a session's index form its ID.
	SessionPrefix string
	// LeaveSessions makes the peers end their sessions when the run ends.
	LeaveSessions bool
}

// Target describes the cluster under test.
type Target struct {
	URLs     []string
	TokenKey token.Key
	// TLSSecret is the argument of [localcluster.NewPeerTLS] under [Workload.TLS].
	TLSSecret string
	// Networks holds the addresses of all nodes.
	Networks []netip.Prefix
	// Relays is set if the run has started the cluster, and otherwise RelayNetworks.
	Relays        []localcluster.Endpoint
	RelayNetworks []netip.Prefix
	// Nodes has all nodes of a cluster with regions.
	Nodes []localcluster.Endpoint
	// SFUs and ShardCount serve group calls.
	SFUs       []localcluster.Endpoint
	ShardCount int
	// StorageDirectory holds their files.
	StorageDirectory string
}

// FormatSessionID returns the ID of the plan's session with the given index.
func (a *Assignment) FormatSessionID(index int) string { return a.SessionPrefix + strconv.Itoa(index) }

// newClassifier returns the function that tells the shaper what is at a remote address.
func (a *Assignment) newClassifier() func(netip.AddrPort) scenario.Path {
	relays, sfus := localcluster.GroupByAddress(a.Target.Relays), localcluster.GroupByAddress(a.Target.SFUs)
	// The signaling nodes of an existing cluster can be inside RelayNetworks.
	signaling := map[netip.AddrPort]bool{}
	for _, text := range a.Target.URLs {
		if parsed, err := url.Parse(text); err == nil {
			address, _ := netip.ParseAddrPort(parsed.Host) // A host name gives the zero value, which matches nothing.
			signaling[address] = true
		}
	}
	return func(remote netip.AddrPort) scenario.Path {
		switch address := remote.Addr(); {
		case slices.ContainsFunc(relays[address], func(relay localcluster.Endpoint) bool { return relay.Contains(remote) }):
			return scenario.PathRelay
		case a.PeerNetwork.Contains(address) && !signaling[remote],
			slices.ContainsFunc(sfus[address], func(sfu localcluster.Endpoint) bool { return sfu.Contains(remote) }):
			return scenario.PathDirect
		case slices.ContainsFunc(a.Target.RelayNetworks, func(network netip.Prefix) bool {
			return network.Contains(address)
		}) && !signaling[remote]:
			return scenario.PathRelay
		default:
			return scenario.PathControl
		}
	}
}
