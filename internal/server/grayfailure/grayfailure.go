// Package grayfailure decides from the complaints of sessions which servers run but serve badly.
// It has no I/O, goroutines or clock. journal/gray-failures.md explains the rule.
package grayfailure

import (
	"cmp"
	"slices"
	"time"
)

// Window is how long a complaint counts. A session must be counted at most once in that time.
const Window = 10 * time.Second

const (
	// A server becomes degraded when minComplaintCount sessions, and minComplaintShare of its users, complain.
	// It stays so at half of both.
	minComplaintCount, minComplaintShare = 5, 0.2
	// excessFactor is how many times the share of a typical server that must be. Bad links of the peers raise all shares alike.
	excessFactor = 3
	// maxLoadShare is the share of the other servers' capacity that the whole load may need.
	maxLoadShare = 0.9
	// A server stays degraded for a hold time after the evidence has ended. That doubles, between these bounds,
	// when the evidence returns within relapseTimeout: the server had then only run out of users.
	minHoldTime, maxHoldTime = 5 * time.Second, 160 * time.Second
	relapseTimeout           = 5 * time.Minute
)

// Evidence is what is known against one server. The zero value has no complaints.
type Evidence struct {
	// complaints is sorted by time, and has complaintCount in all.
	complaints     []complaint
	complaintCount int
	// heldUntil is the end of the newest hold of holdTime. isDegraded also needs capacity elsewhere.
	heldUntil  time.Time
	holdTime   time.Duration
	isDegraded bool
}

type complaint struct {
	receivedAt time.Time
	count      int
}

// AddComplaints records count complaints of different sessions.
func (e *Evidence) AddComplaints(now time.Time, count int) {
	if count > 0 {
		e.complaints, e.complaintCount = append(e.complaints, complaint{now, count}), e.complaintCount+count
	}
}

// CountComplaints returns the number of complaints within Window.
func (e *Evidence) CountComplaints(now time.Time) int {
	for len(e.complaints) > 0 && now.Sub(e.complaints[0].receivedAt) >= Window {
		e.complaints, e.complaintCount = e.complaints[1:], e.complaintCount-e.complaints[0].count
	}
	return e.complaintCount
}

// IsDegraded returns the result of the last [JudgeServers].
func (e *Evidence) IsDegraded() bool { return e.isDegraded }

// Server is one of several that can replace each other.
type Server struct {
	*Evidence
	Region string
	// UserCount is the number of sessions that could complain.
	UserCount int
	// Load and Capacity have any one unit. A server without capacity is out of use for another cause, and is not judged.
	Load, Capacity float64
	// MinShare, if not 0, replaces minComplaintShare where users also complain of their own links.
	MinShare float64
}

func (s Server) getComplaintShare(now time.Time) float64 {
	count := s.CountComplaints(now)
	return float64(count) / float64(max(s.UserCount, count, 1))
}

// JudgeServers updates the verdict of each server. At most half of them are degraded, the worst first, and
// only while the others have capacity for the whole load. Call it several times a second.
func JudgeServers(now time.Time, servers []Server) {
	var usable []Server
	var load, capacity float64
	for _, server := range servers {
		if server.isDegraded = server.isDegraded && server.Capacity > 0; server.Capacity > 0 {
			usable, load, capacity = append(usable, server), load+server.Load, capacity+server.Capacity
		}
	}
	for _, server := range usable {
		server.updateHold(now, usable)
	}
	// Those that are degraded stay first, or a limit would make sessions move back and forth.
	getPriority := func(s Server) float64 {
		if s.isDegraded {
			return 2
		}
		return s.getComplaintShare(now)
	}
	slices.SortStableFunc(usable, func(a, b Server) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	remainingCount := len(usable) / 2
	for _, server := range usable {
		hasRoom := remainingCount > 0 && load <= maxLoadShare*(capacity-server.Capacity)
		if server.isDegraded = hasRoom && now.Before(server.heldUntil); server.isDegraded {
			remainingCount, capacity = remainingCount-1, capacity-server.Capacity
		}
	}
}

func (s Server) updateHold(now time.Time, servers []Server) {
	isHeld := now.Before(s.heldUntil)
	minCount, minShare := minComplaintCount, cmp.Or(s.MinShare, minComplaintShare)
	if isHeld {
		minCount, minShare = minCount/2, minShare/2
	}
	share := s.getComplaintShare(now)
	if s.CountComplaints(now) < minCount || share < minShare || share < excessFactor*s.getTypicalShare(now, servers) {
		return
	}
	if !isHeld && now.Sub(s.heldUntil) < relapseTimeout {
		s.holdTime = min(2*s.holdTime, maxHoldTime)
	} else if !isHeld {
		s.holdTime = minHoldTime
	}
	s.heldUntil = now.Add(s.holdTime)
}

// getTypicalShare returns the lower median of the other servers that have users: of its region, if that has any.
// Without any, nothing tells a fault of the server from one of the peers, and the result is 1.
func (s Server) getTypicalShare(now time.Time, servers []Server) float64 {
	var regional, all []float64
	for _, other := range servers {
		if other.Evidence == s.Evidence || other.UserCount == 0 {
			continue
		}
		if all = append(all, other.getComplaintShare(now)); other.Region == s.Region {
			regional = append(regional, other.getComplaintShare(now))
		}
	}
	if len(regional) > 0 {
		all = regional
	}
	if len(all) == 0 {
		return 1
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}
