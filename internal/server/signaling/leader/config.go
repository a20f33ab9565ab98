package leader

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// Timeouts.
const (
	// TickInterval is the period of [Leader.Tick]: the resolution of deadlines and
	// the spacing of admission batches.
	TickInterval = 10 * time.Millisecond
	// DefaultIdleTimeout outlasts an outage of a whole shift.
	DefaultIdleTimeout = 24 * time.Hour
	// DefaultRetention keeps ended sessions fewer than live ones at typical call lengths.
	DefaultRetention = time.Hour

	// reachabilityTimeout is the silence after which no admission is spent on a
	// peer: one report interval and one retransmission.
	reachabilityTimeout = wire.ReportInterval + time.Second
	// degradedTimeout is the promised limit for showing a session as recovering.
	degradedTimeout = 15 * time.Second
	// proposalRetryInterval repeats the leader's own proposals after the log refused
	// them, and is the retry-after of a peer's. A full log drains within it.
	proposalRetryInterval = 250 * time.Millisecond
	// backlogTimeout is how long a message waits for this node to assume a shard's
	// leadership. Its sender repeats it after that long.
	backlogTimeout = 500 * time.Millisecond
)

// Log is the replicated log, as [core.Core] provides it. Callbacks run later, on
// the goroutine that calls the [Leader].
type Log interface {
	Propose(shard core.ShardID, command []byte, done func(result any, err error)) error
	ReadIndex(shard core.ShardID, done func(error)) error
}

// Relays is the node's view of the relays, as [pool.Pool] provides it.
type Relays interface {
	Place(pool.Request) (pool.Placement, error)
	Activate(relayID string) (pool.Placement, error)
	ListSTUNURLs(regions []string) []string
	ListRelays() []pool.Status
	ReportFailure(relayID string)
	ReportComplaint(relayID string)
	AcquireShard(shard core.ShardID, term uint64, reservations []pool.Reservation) Reservations
}

// Reservations maintains one led shard's relay paths, as [pool.Shard] does.
type Reservations interface {
	Reserve(pool.Reservation)
	Release(sessionID string)
	Forget()
}

// Event is a change of a session's status, or the end of a transfer. An event that
// coincides with a leader change may be lost or repeated.
type Event struct {
	SessionID string
	Epoch     uint64
	// Status differs from PreviousStatus exactly when Transfer is nil.
	Status, PreviousStatus wire.Status
	Reason                 wire.Reason
	// Transfer is a transfer that reached a terminal state.
	Transfer *wire.Transfer
}

// Policy holds the settings that an operator chooses. They must be equal on all nodes.
type Policy struct {
	Admission admission.Config
	// IdleTimeout is the time without either peer after which a session expires.
	// It defaults to DefaultIdleTimeout.
	IdleTimeout time.Duration
	// Retention is how long an ended session is kept, and the greatest age of a token
	// that creates its session. It defaults to DefaultRetention.
	Retention time.Duration
	// RecordEvents keeps events in the shards' outboxes until they are acknowledged.
	RecordEvents bool
}

func (p *Policy) applyDefaults() {
	p.IdleTimeout, p.Retention = cmp.Or(p.IdleTimeout, DefaultIdleTimeout), cmp.Or(p.Retention, DefaultRetention)
}

// ValidateLimits returns an error if a value is outside its limits.
func (p Policy) ValidateLimits() error {
	if p.applyDefaults(); min(p.IdleTimeout, p.Retention) < wire.HealthLease {
		return fmt.Errorf(
			"leader: idle timeout %v and retention %v must be at least %v", p.IdleTimeout, p.Retention,
			wire.HealthLease,
		)
	}
	return p.Admission.Validate()
}

// Config configures a [Leader].
type Config struct {
	Policy
	ShardCount int
	Log        Log
	Network    nodewire.Network
	Relays     Relays
	// RelayTickets may be nil. Peers then get no tickets, and relays no share of the budget.
	RelayTickets RelayTickets
	Clock        nodewire.Clock
	// SharedClock is also the gateway's. It may be nil.
	SharedClock *nodewire.SharedClock
	// MayHaveLostCommits is set after a restore, and with [core.Options.AssumeDiskIntact].
	MayHaveLostCommits bool
	// HasRegion is true if a majority may be in another region.
	HasRegion bool
	// IsSaturated, if set, reports whether the node is short of CPU. Its shards then start fewer Raft rounds.
	IsSaturated func() bool
	// GetNodeDelay, if set, returns how long input has recently waited for the CPU.
	GetNodeDelay func() time.Duration
	// Random supplies relay credentials and must not fail.
	Random io.Reader
	// OnEvent, if set, receives the events of the led shards. It must not block.
	OnEvent func(Event)
	// Logger defaults to discarding.
	Logger *slog.Logger
}
