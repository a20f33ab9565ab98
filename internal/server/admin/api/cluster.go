package api

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire"
)

// Cluster is one signaling node's view of the cluster.
type Cluster struct {
	ID       string          `json:"id"`
	Node     uint64          `json:"node"`
	Ready    bool            `json:"ready"`
	Balanced bool            `json:"balanced"`
	Nodes    []SignalingNode `json:"nodes"`
	Shards   []Shard         `json:"shards"`
	Relays   []Relay         `json:"relays"`
	SFUs     []SFU           `json:"sfus,omitempty"`
	// FormatVersion is the registry format in use. It rises once no node is Outdated.
	FormatVersion uint32 `json:"format_version"`
	// Incarnation distinguishes a cluster from earlier ones with its ID. Releases before format 4 omit it.
	Incarnation string `json:"incarnation,omitempty"`
	// RegionProblems says why a cluster in several regions would not survive the loss of one.
	RegionProblems []string `json:"region_problems,omitempty"`
}

// Member is the body of PUT /v1/cluster/nodes/{id}.
type Member struct {
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// SignalingNode is a member and its load. Ready, Draining and SocketCount are zero unless Reachable.
type SignalingNode struct {
	ID uint64 `json:"id"`
	Member
	Region       string `json:"region,omitempty"`
	URL          string `json:"url,omitempty"`
	Reachable    bool   `json:"reachable"`
	Ready        bool   `json:"ready"`
	Draining     bool   `json:"draining"`
	Duplicated   bool   `json:"duplicated"`
	Leaving      bool   `json:"leaving"`
	LeaderCount  int    `json:"leader_count"`
	ReplicaCount int    `json:"replica_count"`
	SocketCount  uint64 `json:"socket_count"`

	NotReadyCause string `json:"not_ready_cause,omitempty"`
	Outdated      bool   `json:"outdated"`
	Degraded      bool   `json:"degraded,omitempty"`
}

// Shard is one Raft group. SessionCount is nil if its leader did not answer.
type Shard struct {
	ID           uint32   `json:"id"`
	Leader       uint64   `json:"leader,omitempty"`
	Term         uint64   `json:"term"`
	Voters       []uint64 `json:"voters"`
	Learners     []uint64 `json:"learners"`
	SessionCount *int     `json:"session_count,omitempty"`
}

// ShardBackup is the whole state of one shard, with relay credentials.
type ShardBackup struct {
	Snapshot []byte `json:"snapshot"`
}

// Relay is a relay's state and load.
type Relay struct {
	ID               string `json:"id"`
	Region           string `json:"region,omitempty"`
	Zone             string `json:"zone,omitempty"`
	State            string `json:"state"`
	Degraded         bool   `json:"degraded,omitempty"`
	ComplaintCount   int    `json:"complaint_count,omitempty"`
	DuplicateAddress string `json:"duplicate_address,omitempty"`
	EgressBps        int64  `json:"egress_bps"`
	EgressLimitBps   int64  `json:"egress_limit_bps"`
	AllocationCount  int    `json:"allocation_count"`
	ActivePathCount  int    `json:"active_path_count"`
	StandbyPathCount int    `json:"standby_path_count"`
}

// Values of [Relay.State].
const (
	RelayUp       = "up"
	RelaySuspect  = "suspect"
	RelayDraining = "draining"
	RelayDown     = "down"
)

// IsUsable reports whether the relay takes new paths.
func (r Relay) IsUsable() bool { return r.State == RelayUp || r.State == RelaySuspect }

// IsLastUsableRelay reports whether the relay id takes new paths, and no other does.
func (c Cluster) IsLastUsableRelay(id string) bool {
	usable := slices.DeleteFunc(slices.Clone(c.Relays), func(relay Relay) bool { return !relay.IsUsable() })
	return len(usable) == 1 && usable[0].ID == id
}

// ConvertRelay returns the JSON form of status.
func ConvertRelay(status pool.Status) Relay {
	state := RelayUp
	switch {
	case !status.Alive:
		state = RelayDown
	case status.Draining:
		state = RelayDraining
	case status.Suspect:
		state = RelaySuspect
	}
	return Relay{
		ID:               status.RelayID,
		Region:           status.Region,
		Zone:             status.Zone,
		State:            state,
		Degraded:         status.Degraded,
		ComplaintCount:   status.ComplaintCount,
		DuplicateAddress: status.DuplicateAddress,
		EgressBps:        status.EgressRate,
		EgressLimitBps:   status.EgressLimit,
		AllocationCount:  status.AllocationCount,
		ActivePathCount:  status.ActivePathCount,
		StandbyPathCount: status.StandbyPathCount,
	}
}

// History holds recent samples of the cluster, oldest first.
type History struct {
	Samples []Sample `json:"samples"`
}

// Sample sums the nodes that answered at one time.
type Sample struct {
	Time              time.Time         `json:"time"`
	MissingNodeCount  int               `json:"missing_node_count"`
	MissingShardCount int               `json:"missing_shard_count"`
	Sessions          map[string]uint64 `json:"sessions"`
	AdmissionQueue    map[string]uint64 `json:"admission_queue"`
	AdmissionRate     float64           `json:"admission_rate"`
}

// FormatStatus returns the name of the wire.Status with the given number.
func FormatStatus(number int) string { return FormatEnum(wire.Status(number)) }

// FormatClass returns the name of the admission.Class with the given number.
func FormatClass(number int) string { return admission.Class(number).String() }
