package core

import "time"

// TickInterval is the period at which the driver calls [Core.Tick].
const TickInterval = 10 * time.Millisecond

// Unless noted, timeouts are measured on the node's running time, which advances by
// one TickInterval per tick. A pause of the process therefore expires nothing.
const (
	// heartbeatInterval separates Raft heartbeats and announcements. All groups
	// share one phase, so each peer receives one envelope per interval. It is
	// measured on the driver's clock: a busy leader drops ticks, so its running time
	// advances more slowly than the election timers of its followers.
	heartbeatInterval = 50 * time.Millisecond
	// announcementInterval separates the announcements to nodes that get no heartbeat. With it,
	// peerTimeout covers one TCP retransmission.
	announcementInterval = 4 * heartbeatInterval
	// leaderLease is how long a follower refuses votes after hearing its leader.
	// It ends before any other follower's election timeout, even across sites. A
	// leader that hears no majority for this long is isolated.
	leaderLease = 120 * time.Millisecond
	// isolationSilence is the silence that a follower assumes when its leader announces
	// isolation: leaderLease, plus the delay of the last packet that the leader received.
	isolationSilence = leaderLease + 20*time.Millisecond
	// isolationLease is the lease that remains then. It makes a follower whose own stall
	// caused the isolation refuse the pre-votes that arrived during the stall.
	isolationLease = 2 * TickInterval
	// electionTimeout starts the first pre-vote, after three missed heartbeats.
	electionTimeout = 170 * time.Millisecond
	// disconnectDelay replaces it when the leader's connection closes. It lets the other
	// followers see their own connections close, after which they grant pre-votes.
	disconnectDelay = 50 * time.Millisecond
	// failoverBudget is the planned time from a silent leader's last message to its
	// successor's first write. The promise of 400 ms leaves 50 ms for the delay of that
	// message, for syncs and for queueing on a loaded node.
	failoverBudget = 350 * time.Millisecond
	// failoverRoundTripCount covers the vote, the term's first entry and the first write.
	failoverRoundTripCount = 3
	// maxTickDuration caps what one tick adds to election timers, which follow the driver's
	// clock. A busy follower thus keeps failoverBudget, and its own pause expires no lease.
	maxTickDuration = 40 * time.Millisecond
	// electionStagger separates the campaigns of successive voters. It exceeds the
	// round trip between sites plus jitter and one tick, which avoids split votes.
	electionStagger = 70 * time.Millisecond
	// firstElectionDelay is added to the stagger until a replica has heard a leader. Replicas start at different
	// times, and a loaded node's timers run slowly, so the least loaded node would otherwise win every group.
	firstElectionDelay = time.Second
	// electionJitter is the largest random addition to an election timeout.
	electionJitter = 15 * time.Millisecond
	// campaignGrace is how long after failoverBudget a voter waits for another pre-candidate.
	campaignGrace = 100 * time.Millisecond
	// maxElectionBackoff caps the extension after votes that did not arrive in time.
	maxElectionBackoff = 5 * time.Second
	// voteSyncCount covers a vote's sync, the one before it, and one more for disks of unequal speed.
	voteSyncCount = 3
	// maxVoteDuration caps the wait for those syncs, whose estimate may come from a stall that has ended.
	maxVoteDuration = 15 * time.Second
	// maxSchedulingLag caps the measured tick delay that extends election timeouts.
	maxSchedulingLag = 500 * time.Millisecond
	// schedulingLagFactor is how many times that delay a leader may stay silent.
	schedulingLagFactor = 3
	// schedulingLagDecay is subtracted from that delay every tick: 20 ms a second.
	schedulingLagDecay = 200 * time.Microsecond
	// quorumTimeout makes a leader without a majority step down, and aborts a
	// leadership transfer.
	quorumTimeout = 400 * time.Millisecond
	// peerTimeout makes a silent node unreachable and voids its leadership claims.
	peerTimeout = 500 * time.Millisecond
	// defaultNodeDownTimeout outlasts a restart of a process, and the rerouting around a broken link.
	defaultNodeDownTimeout = 3 * time.Second
	// bareMajorityDelay is how long a forced start waits for further logs once it has a majority's. Those
	// hold every commit unless they were rolled back, in which case a later one may be newer.
	bareMajorityDelay = 10 * time.Second
	// retryInterval separates repetitions of fences and topology messages.
	retryInterval = 100 * time.Millisecond
	// snapshotInterval separates the snapshots of a node. Evenly loaded shards fall
	// due together, and their snapshots in a row would outlast an election timeout.
	snapshotInterval = 100 * time.Millisecond
	// minBulkTimeout and maxBulkTimeout bound the doubling wait for a log copy or a
	// snapshot. The maximum carries the largest mesh message at 130 Mbit/s.
	minBulkTimeout = 500 * time.Millisecond
	maxBulkTimeout = 16 * time.Second
	// balanceDelay is how long a preferred leader must be healthy before it gets
	// its groups back, so that a crash-looping node gets none.
	balanceDelay = time.Second
	// balanceRetryInterval separates transfers for balance, since a failed one stops writes.
	balanceRetryInterval = 5 * time.Second
	// slowSyncThreshold is the duration beyond which a sync counts as stalled. A
	// healthy sync takes a few milliseconds.
	slowSyncThreshold = 50 * time.Millisecond
	// Accumulated stall time makes a node decline leadership, then hand it over.
	// The gap keeps leaders in place when all disks stall together.
	stallDeclineThreshold  = 250 * time.Millisecond
	stallHandoverThreshold = time.Second
	maxStallTime           = 2 * time.Second
	// stalledWriteTimeout is the age of one write at which the node is not ready, since its replicas add no redundancy.
	stalledWriteTimeout = 2 * time.Second
)

const (
	// genesisIndex is the index and term of the empty snapshot that starts a group.
	genesisIndex = 1
	// minResizableMemberCount is the smallest cluster that permits membership
	// changes. A smaller one cannot recover a lost disk from its other nodes.
	minResizableMemberCount = 3

	defaultSnapshotBytes = 1 << 20
	// maxLogBytes caps the log between two snapshots, so that both fit one mesh message.
	maxLogBytes = 48 << 20
	// maxBatchBytes is the size at which an entry takes no further commands.
	maxBatchBytes = 256 << 10
	// maxUncommittedBatches makes commands accumulate into larger batches under load. Beyond
	// immediateBatchCount they start one a tick, or a burst would delay the next command by a round trip.
	maxUncommittedBatches, immediateBatchCount = 4, 2
	// maxQueuedBytes bounds the commands waiting for a batch, per shard.
	maxQueuedBytes = 8 << 20
	// maxQueuedReads bounds the reads waiting for a ReadIndex round, per shard.
	maxQueuedReads = 1 << 16
	// maxInflightMessages and maxInflightBytes bound unacknowledged appends per follower.
	maxInflightMessages = 256
	maxInflightBytes    = 2 << 20
	// maxUnsyncedBytes bounds the memory that a stalled disk can hold.
	maxUnsyncedBytes = 64 << 20
	// overheadBytes approximates the memory of a command, entry or response beyond its payload.
	overheadBytes = 128
)
