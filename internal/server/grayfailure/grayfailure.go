// Package grayfailure decides from the complaints of sessions, and from the servers' pauses, which servers run but serve badly.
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
	// With minComplaintCount users, it also becomes degraded when minPauseCount pauses within Window add up to minPausedTime. One pause predicts no other.
	minPauseCount, minPausedTime = 2, 1500 * time.Millisecond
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
	// pauses is sorted by time.
	pauses []pause
	// heldUntil is the end of the newest hold of holdTime. isDegraded also needs capacity elsewhere.
	heldUntil  time.Time
	holdTime   time.Duration
	isDegraded bool
}

type complaint struct {
	receivedAt time.Time
	count      int
}

type pause struct {
	endedAt  time.Time
	duration time.Duration
}

// AddPause records that the server has not run for duration, until now.
func (e *Evidence) AddPause(now time.Time, duration time.Duration) {
	e.pauses = slices.DeleteFunc(e.pauses, func(p pause) bool { return now.Sub(p.endedAt) >= Window })
	e.pauses = append(e.pauses, pause{now, duration})
}

// sumPauses returns the number and the total duration of the pauses that have ended within Window.
func (e *Evidence) sumPauses(now time.Time) (count int, total time.Duration) {
	for _, p := range e.pauses {
		if now.Sub(p.endedAt) < Window {
			count, total = count+1, total+p.duration
		}
	}
	return count, total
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

func (s Server) getPausedShare(now time.Time) float64 {
	_, pausedTime := s.sumPauses(now)
	return pausedTime.Seconds() / Window.Seconds()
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
		return min(max(s.getComplaintShare(now), s.getPausedShare(now)), 1)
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
	hasComplaints := s.CountComplaints(now) >= minCount && s.getComplaintShare(now) >= minShare &&
		s.exceedsTypicalShare(now, servers, Server.getComplaintShare)
	pauseCount, pausedTime := s.sumPauses(now)
	hasPauses := pausedTime >= minPausedTime && pauseCount >= minPauseCount && (isHeld || s.UserCount >= minComplaintCount) &&
		s.exceedsTypicalShare(now, servers, Server.getPausedShare)
	if !hasComplaints && !hasPauses {
		return
	}
	if !isHeld && now.Sub(s.heldUntil) < relapseTimeout {
		s.holdTime = min(2*s.holdTime, maxHoldTime)
	} else if !isHeld {
		s.holdTime = minHoldTime
	}
	s.heldUntil = now.Add(s.holdTime)
}

// exceedsTypicalShare compares getShare of s with the lower median of the other servers that have users: of its region, if that has any.
// Without any, nothing tells a fault of the server from one of the peers, and the result is false.
func (s Server) exceedsTypicalShare(now time.Time, servers []Server, getShare func(Server, time.Time) float64) bool {
	var regional, all []float64
	for _, other := range servers {
		if other.Evidence == s.Evidence || other.UserCount == 0 {
			continue
		}
		if all = append(all, getShare(other, now)); other.Region == s.Region {
			regional = append(regional, getShare(other, now))
		}
	}
	if len(regional) > 0 {
		all = regional
	}
	if len(all) == 0 {
		return false
	}
	slices.Sort(all)
	return getShare(s, now) >= excessFactor*all[(len(all)-1)/2]
}
