package signaling

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire/token"
)

// Errors returned by this package, wrapped with the cause.
var (
	ErrInvalidConfig   = errors.New("signaling: invalid configuration")
	ErrInvalidArgument = errors.New("signaling: invalid argument")
	ErrSessionNotFound = errors.New("signaling: session not found")
	ErrSessionEnded    = errors.New("signaling: session has ended")
	ErrRestoreRejected = errors.New("signaling: restore rejected")
	// ErrUnavailable reports a full shard, or that no answer came in time. A write may then still take effect.
	ErrUnavailable = errors.New("signaling: no answer from the cluster")
)

type (
	// Policy is [leader.Policy].
	Policy = leader.Policy
	// Event is [leader.Event].
	Event = leader.Event
)

// Config configures a [Node]. The node closes the listeners, also if it fails to start.
type Config struct {
	Policy
	ID        mesh.NodeID
	ClusterID string
	// Members, Bootstrap, ShardCount, AssumeDiskIntact and LostNodes are as in [replication.Options].
	Members          []replication.Member
	Bootstrap        bool
	ShardCount       int
	AssumeDiskIntact bool
	LostNodes        []replication.NodeID
	// Region is as in [replication.Options]. Peers prefer the nodes and relays of a near one.
	Region string
	// Directory holds the log, on FS if that is set.
	Directory string
	FS        vfs.FS

	// ClientListener accepts the peers' plain TCP connections, which ClientTLS secures if it is set.
	ClientListener net.Listener
	ClientTLS      *tls.Config
	// ClientURL is the ws:// or wss:// URL that other nodes recommend to peers. If it
	// is empty, as behind a load balancer, they do not recommend this node.
	ClientURL string
	Keys      *token.KeySet
	// MaxSocketCount and ResumeRate, in hellos per second, default to the values in package gateway.
	MaxSocketCount, ResumeRate int

	// MeshListener and RelayListener accept plain TCP connections from signaling nodes and relays.
	MeshListener, RelayListener net.Listener
	// SFUListener does the same for SFUs. It is nil in a deployment without them.
	SFUListener net.Listener
	Storage     files.Storage
	// Dial opens every outgoing connection. It defaults to the host's TCP stack.
	Dial tcp.DialFunc
	// NodeTLS, if set, secures mesh and relay connections with mutual TLS. Its RootCAs verify both directions.
	NodeTLS *tls.Config

	// OnEvent, if set, receives the events of the shards that this node leads, in order. It must not block.
	OnEvent func(Event)
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
	// Logger defaults to discarding.
	Logger *slog.Logger
	// LeaderClock dates the commands of the shards that the node leads. It defaults to the system clock.
	LeaderClock nodewire.Clock
}

func (c *Config) validate() error {
	switch {
	case slices.Contains(c.listListeners(), nil) || c.Keys == nil:
		return errors.New("ClientListener, MeshListener, RelayListener and Keys are required")
	case c.NodeTLS != nil && c.NodeTLS.RootCAs == nil:
		return errors.New("NodeTLS needs RootCAs, or any public certificate would be trusted")
	case c.ShardCount < 1 || c.ShardCount > core.MaxShardCount:
		return fmt.Errorf("the shard count is %d, expected 1 to %d", c.ShardCount, core.MaxShardCount)
	case c.MaxSocketCount < 0 || c.ResumeRate < 0:
		return fmt.Errorf(
			"the socket limit %d and the resume rate %d must not be negative", c.MaxSocketCount, c.ResumeRate,
		)
	case !slices.ContainsFunc(c.Members, func(member replication.Member) bool { return member.ID == c.ID }):
		return fmt.Errorf("the member list lacks this node's ID %d", c.ID)
	}
	return nil
}

func (c *Config) listListeners() []net.Listener {
	return []net.Listener{c.ClientListener, c.MeshListener, c.RelayListener}
}

// buildMembers returns the member list with this node's metadata.
func (c *Config) buildMembers() []replication.Member {
	members := slices.Clone(c.Members)
	for index := range members {
		if members[index].ID == c.ID {
			// Generated encoders have no failure case.
			members[index].Metadata, _ = (&nodewire.NodeMetadata{ClientUrl: c.ClientURL}).MarshalVT()
		}
	}
	return members
}
