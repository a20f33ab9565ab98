// Package core is the deterministic logic of one replication node: Raft groups,
// the restart protocol, leader discovery and membership. It has no I/O,
// goroutines, clock or global randomness. A driver feeds it messages, ticks,
// requests and write completions, and calls [Core.Flush] to collect the work.
//
// Group i replicates shard i. One further group replicates the topology: the
// member list and the placement towards which each leader moves its own group.
package core

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// Config configures a [Core].
type Config struct {
	Options
	ID        NodeID
	ClusterID string
	// Seed determines the restart nonce and election jitter. It must differ on every start.
	Seed uint64
	// Disk is the node's durable state.
	Disk *raftlog.Disk
	// IsDiskCurrent is true if Disk is known to have every write of the process that last used this data directory.
	IsDiskCurrent bool
	// OnAddress, if set, receives the mesh address of each node, repeatedly.
	OnAddress func(id NodeID, address string)
}

// Output is the work that a driver must carry out.
type Output struct {
	// Packets may be sent at once, without waiting for Write.
	Packets []Packet
	// Write, if not empty, must be stored atomically and synced, and then reported
	// by [Core.WriteSynced]. No further write is issued before that.
	Write []raftlog.Operation
	// Keepalives replace the earlier ones for the same nodes, or all earlier ones if HasAllKeepalives is set.
	Keepalives       []Keepalive
	HasAllKeepalives bool
}

// Core is one node. It is not safe for concurrent use.
type Core struct {
	config Config
	id     uint64
	// configured is the local entry of Options.Members.
	configured *schema.Member
	format     *schema.Format
	random     *rand.Rand
	// nonce identifies this process in the restart protocol; roundCount numbers its rounds.
	nonce, roundCount uint64
	// startedAtMs and diskCreatedAtMs are the wall clock at this start and at the first on this disk, or 0.
	startedAtMs, diskCreatedAtMs int64

	// now is the running time. lastTick is the driver's clock at the latest tick.
	now, lastTick time.Duration
	// tickDuration is the driver's time between the latest two ticks, at most maxTickDuration.
	tickDuration time.Duration
	// lastHeartbeat is the driver's clock at the latest heartbeat.
	lastHeartbeat time.Duration
	// nextSnapshot is the earliest running time of the next log compaction.
	nextSnapshot time.Duration
	// compactingGroup is the group whose snapshot is being prepared, or nil.
	compactingGroup *group
	// schedulingLag is the decaying maximum delay of a tick.
	schedulingLag time.Duration
	congestion    congestion
	// hasRestoredState exempts the next tick, whose delay says nothing about other nodes.
	hasRestoredState bool

	groups   []*group
	topology *schema.Topology
	// topologyAdoptedAt is the running time of its last change.
	topologyAdoptedAt time.Duration
	// affiliation follows each change of the topology, and each heartbeat. It is never modified.
	affiliation *schema.Affiliation
	// unconfiguredExpiry is peerTimeout after the latest envelope that was ignored because its sender is not configured.
	unconfiguredExpiry time.Duration
	// members caches the result of Members for this topology.
	members []Member
	// successions caches the result of getSuccession for each shard of this topology.
	successions [][]uint64
	// bootstrapDigest identifies the initial topology. It is nil once a committed one is known.
	bootstrapDigest []byte
	peers           map[uint64]*peer
	writer          writer
	outbox          outbox
	// announcementDue makes the next Flush announce to all members.
	announcementDue bool
	// isHeartbeatDue makes it announce to the followers of the led groups.
	isHeartbeatDue bool
	impairment     impairment
	clock          clockMonitor
	isDraining     bool
	counters       Counters
	// failure is the first unrecoverable error.
	failure error
}

// New returns a node whose replicas are about to run the restart protocol.
func New(config Config) (*Core, error) {
	if config.ShardCount < 1 || config.ShardCount > MaxShardCount {
		return nil, fmt.Errorf("replication: ShardCount is %d, expected 1 to %d", config.ShardCount, MaxShardCount)
	}
	config.SnapshotBytes = cmp.Or(config.SnapshotBytes, defaultSnapshotBytes)
	config.NodeDownTimeout = cmp.Or(config.NodeDownTimeout, defaultNodeDownTimeout)
	config.MaxFormatVersion = cmp.Or(config.MaxFormatVersion, MaxFormatVersion)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Core{
		config: config,
		id:     uint64(config.ID),
		format: &schema.Format{Version: MinFormatVersion, ShardCount: uint32(config.ShardCount)},
		random: rand.New(rand.NewPCG(config.Seed, uint64(config.ID))),
		peers:  map[uint64]*peer{},
		writer: writer{disk: config.Disk},
	}
	c.nonce, c.startedAtMs = c.random.Uint64(), c.readWallClockMs()
	if err := c.claimDisk(); err != nil {
		return nil, err
	}
	if err := c.loadTopology(); err != nil {
		return nil, err
	}
	for index := range uint32(config.ShardCount + 1) {
		c.groups = append(c.groups, newGroup(c, index))
	}
	c.affiliation = c.buildAffiliation()
	return c, nil
}

// Tick advances all timeouts by one [TickInterval]. clock is the driver's
// monotonic time, which drives heartbeats and election timers, and measures how late ticks arrive.
func (c *Core) Tick(clock time.Duration) {
	if c.now > 0 && !c.hasRestoredState {
		lag := min(clock-c.lastTick-TickInterval, maxSchedulingLag)
		c.schedulingLag = max(lag, c.schedulingLag-schedulingLagDecay, 0)
	}
	followsHeartbeat := c.lastTick == c.lastHeartbeat
	c.tickDuration = c.getTickDuration(clock - c.lastTick)
	c.lastTick, c.hasRestoredState = clock, false
	c.now += TickInterval
	c.writer.tick()
	isHeartbeat := clock.Round(TickInterval)/heartbeatInterval > c.lastHeartbeat.Round(TickInterval)/heartbeatInterval
	if isHeartbeat {
		c.announcementDue = c.announcementDue ||
			clock.Round(TickInterval)/announcementInterval > c.lastHeartbeat.Round(TickInterval)/announcementInterval
		c.lastHeartbeat, c.isHeartbeatDue, c.affiliation = clock, true, c.buildAffiliation()
	}
	for _, g := range c.groups {
		g.tick(isHeartbeat)
	}
	// This tick is the furthest from the next heartbeat.
	if followsHeartbeat && c.now >= c.nextSnapshot && c.compactingGroup == nil {
		c.nextSnapshot, c.compactingGroup = c.now+snapshotInterval, c.findLargestLog()
	}
	if c.compactingGroup != nil && c.compactingGroup.advanceCompaction() {
		c.compactingGroup = nil
	}
	if c.now%retryInterval == 0 {
		c.maintainTopology()
		c.maintainFormat()
		c.updateClockError()
		c.updateAbilityToLead()
	}
}

// Receive handles the payload of a [Packet] from another node.
func (c *Core) Receive(from NodeID, payload []byte) {
	sender := uint64(from)
	var envelope schema.Envelope
	if err := envelope.UnmarshalVT(payload); err != nil || !c.acceptFormat(c.getPeer(sender), &envelope) {
		if p := c.getPeer(sender); !p.mismatchLogged {
			p.mismatchLogged = true
			c.config.Logger.Error("ignoring a node with another shard count, or without a common format; "+
				"run the same release on it as on the other nodes",
				"peer", from, "error", err, "shard_count", envelope.Format.GetShardCount(),
				"format", envelope.Format.GetVersion(), "expected_format", c.format.Version)
		}
		return
	}
	if !c.acceptAffiliation(sender, &envelope) || !c.acceptProcess(sender, &envelope) {
		return
	}
	c.raiseFormat(envelope.Format.Version)
	c.getPeer(sender).lastReceived = c.now
	if envelope.Topology != nil {
		c.adoptTopology(envelope.Topology)
	}
	if envelope.ProposedTopology != nil {
		c.proposeTopology(envelope.ProposedTopology)
	}
	for _, message := range envelope.Messages {
		if int(message.Group) < len(c.groups) {
			c.groups[message.Group].receive(sender, message)
		}
	}
	if envelope.Announcement != nil {
		c.announcementReceived(sender, envelope.Announcement)
	}
}

// WriteSynced reports that the latest [Output.Write] is durable.
func (c *Core) WriteSynced() {
	c.counters.Syncs++
	c.writer.writeSynced()
}

// Flush processes all input so far and returns the resulting work. After an
// error, which means that a state machine failed, the node must be discarded.
func (c *Core) Flush() (Output, error) {
	for progressed := true; progressed && c.failure == nil; {
		progressed = false
		for _, g := range c.groups {
			if g.replica != nil && g.replica.hasInput {
				g.replica.processInput()
				progressed = true
			}
		}
	}
	if c.failure != nil {
		return Output{}, c.failure
	}
	output := Output{HasAllKeepalives: c.announcementDue}
	if c.announcementDue || c.isHeartbeatDue {
		output.Keepalives = c.sendAnnouncements()
		c.announcementDue, c.isHeartbeatDue = false, false
	}
	output.Packets, output.Write = c.outbox.takePackets(c.getHeader()), c.writer.startWrite()
	return output, nil
}

// Close ends all leaderships and fails pending requests with [ErrClosed].
func (c *Core) Close() {
	for _, g := range c.groups {
		g.endLeadership(ErrClosed, ErrClosed)
	}
}

func (c *Core) recordFailure(err error) { c.failure = cmp.Or(c.failure, err) }
