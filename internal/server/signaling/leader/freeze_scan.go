package leader

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// scanWorkPerTick is the work of all scans of a node in one tick, in records: about a fifth of the tick.
	scanWorkPerTick = 4096
	// sessionScanWork is the cost of reading a session, in records.
	sessionScanWork = 8
	// scanTimeout deletes a scan whose callers have stopped repeating their calls.
	scanTimeout = time.Second
)

// freezeScanner sums the stored freezes of the led shards in slices, so that no call delays the node's commits.
type freezeScanner struct {
	// scans is in order of arrival. No two unfinished ones have the same shard and period.
	scans []*freezeScan
	// usedWork is that of the current tick.
	usedWork int
}

// freezeScan is one pass over the sessions of a shard that have frozen in a period.
type freezeScan struct {
	shard   *shard
	period  *nodewire.FreezePeriod
	callers map[uint64]scanCaller // by call ID
	// calledAt is the arrival of the latest call or repetition.
	calledAt time.Time
	// sum is nil until the scan starts. sessionIDs then holds the sessions that remain.
	sum        *freezetrend.Sum
	sessionIDs []string
	// result is nil until the scan has finished.
	result *nodewire.FreezeSummary
}

type scanCaller struct {
	node core.NodeID
	call *nodewire.Call
}

// handleCall adds call to an unfinished scan of its period, or repeats the result that it has had.
func (f *freezeScanner) handleCall(led *shard, caller core.NodeID, call *nodewire.Call) {
	index := slices.IndexFunc(f.scans, func(scan *freezeScan) bool {
		_, isRepetition := scan.callers[call.Id]
		return scan.shard == led && (isRepetition || scan.result == nil && scan.period.EqualVT(call.FreezePeriod))
	})
	if index < 0 {
		index = len(f.scans)
		f.scans = append(f.scans, &freezeScan{shard: led, period: call.FreezePeriod, callers: map[uint64]scanCaller{}})
	}
	scan := f.scans[index]
	scan.callers[call.Id], scan.calledAt = scanCaller{caller, call}, led.config.Clock.Now()
	if scan.result != nil {
		scan.sendResult(scan.callers[call.Id])
	}
	f.advanceScans()
}

func (f *freezeScanner) handleTick(now time.Time) {
	f.usedWork = 0
	f.scans = slices.DeleteFunc(f.scans, func(scan *freezeScan) bool { return now.Sub(scan.calledAt) > scanTimeout })
	f.advanceScans()
}

func (f *freezeScanner) advanceScans() {
	for _, scan := range f.scans {
		for scan.result == nil && scan.shard.isLeading() && f.usedWork < scanWorkPerTick {
			f.usedWork += scan.runStep()
		}
	}
}

// runStep returns the work that it has done.
func (c *freezeScan) runStep() int {
	switch {
	case c.sum == nil:
		c.sum = freezetrend.NewSum(c.period)
		c.sessionIDs = sessionindex.ListFrozenAfter(c.period.GetStartMs(), c.shard.index, c.shard.registry.GetPackedIndex())
		return len(c.sessionIDs)
	case len(c.sessionIDs) > 0:
		scanned := c.shard.viewSession(c.sessionIDs[0])
		if c.sessionIDs = c.sessionIDs[1:]; scanned == nil || !tenant.Name(c.period.GetTenant()).OwnsID(cmp.Or(scanned.state.CallId, scanned.state.Id)) {
			return 1
		}
		freezes := describeFreezes(scanned)
		c.sum.AddSession(freezes)
		return sessionScanWork + len(freezes.Records)
	default:
		c.finishScan()
		return len(c.result.Groups)
	}
}

func describeFreezes(s *session) freezetrend.Session {
	described := freezetrend.Session{
		ID: s.state.Id, Region: s.getFieldRegion(), Site: s.state.GetSite(), Records: s.state.ListFreezes(wire.MaxFreezeCount),
	}
	described.HasDeletedRecords = s.state.Freezes.GetCount() > wire.MaxFreezeCount
	if latest, isOpen := s.freezes.findLatestFreeze(s); isOpen {
		described.Open = latest
	}
	for _, record := range described.Records {
		if route := record.RouteBefore; strings.Contains(route.GetRelayId(), "~") {
			route.RelayId = s.shard.leader.expandRelayID(route.RelayId)
		}
	}
	return described
}

func (c *freezeScan) finishScan() {
	c.result = c.sum.BuildSummary()
	c.result.CompleteSinceMs = c.shard.registry.GetFreezesCompleteSinceMs()
	for _, group := range c.result.Groups {
		if group.Dimension != nodewire.FreezeDimension_BY_SESSION {
			continue
		}
		if worst := c.shard.viewSession(group.Name); worst != nil {
			c.result.Sessions = append(c.result.Sessions, worst.buildSummary())
		}
	}
	for _, caller := range c.callers {
		c.sendResult(caller)
	}
}

func (c *freezeScan) sendResult(caller scanCaller) {
	c.shard.sendCallResult(caller.node, caller.call, func(call *nodewire.Call) *nodewire.CallResult {
		return &nodewire.CallResult{Id: call.Id, Freezes: c.result}
	})
}
