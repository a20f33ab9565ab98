// Package analysis derives the terms that docs/scenarios.md defines (connected,
// enabled, usable, fresh frame, stall) from one session's history. Invariants and
// metrics are both stated in these terms.
package analysis

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

type (
	// Times is a set of instants.
	Times = interval.Set[time.Duration]
	// Period is one range of instants.
	Period = interval.Range[time.Duration]
)

// Roles lists both peers.
var Roles = [...]wire.Role{wire.Role_FIELD, wire.Role_EXPERT}

// Session is a recorded session with everything derived from it.
type Session struct {
	*history.Session
	Run *history.Run
	// Legs is nil outside a group call. Participant is the index of this leg in it.
	Legs        []*Session
	Participant int

	// Instances has the same indexes as Roles.
	Instances []Instance
	// Connected, Enabled and Usable end with the run.
	Connected, Enabled, Usable Times
	// FreshFrames is ordered by decode time, and so by capture time.
	FreshFrames []history.DecodedFrame
	// UnmeasuredFreshFrames count in no metric, but they justify what the field peer
	// and the registry report before a second expert instance has taken over.
	UnmeasuredFreshFrames []history.DecodedFrame
	// Gaps are the periods of at least 1 s of enabled time without a fresh frame.
	Gaps   []Period
	Stalls []Stall

	Signaling []Message
	// Updates ends with the final registry state, if there is one.
	Updates []Update
	// Attempts is ordered by epoch. It lacks those that were never observed.
	Attempts []Attempt
	// Files has one entry for each of Offers.
	Files []*File
}

// Instance is one run of a peer's program.
type Instance struct {
	Role wire.Role
	// Measured lasts from the start until the instance stops, a newer one starts or the run ends.
	Measured Period
	// Running is the part of Measured in which the instance is not suspended.
	Running Times
	// FirstUpdateAt is when the instance first received registry state, or clock.Never.
	FirstUpdateAt time.Duration
}

// Analyze fails only if a recorded signaling message does not decode.
func Analyze(run *history.Run, recorded *history.Session) (*Session, error) {
	s := &Session{Session: recorded, Run: run}
	return s, s.deriveTerms()
}

func (s *Session) deriveTerms() error {
	if err := s.decodeSignaling(); err != nil {
		return fmt.Errorf("session %q: %w", s.ID, err)
	}
	s.deriveAttempts()
	s.deriveInstances()
	s.deriveAvailability()
	s.FreshFrames, s.UnmeasuredFreshFrames = s.selectFreshFrames(s.Decodes), s.selectFreshFrames(s.UnmeasuredDecodes)
	s.deriveStalls()
	s.deriveFiles()
	return nil
}

// FormatInstance names an instance by its role and its number within the role, as in "field#2".
func (s *Session) FormatInstance(instance int) string {
	number := 0
	for _, role := range s.Roles[:instance+1] {
		if role == s.Roles[instance] {
			number++
		}
	}
	if s.IsSFU(s.Roles[instance]) {
		return fmt.Sprintf("sfu#%d", number)
	}
	return fmt.Sprintf("%s#%d", strings.ToLower(s.Roles[instance].String()), number)
}

// FindRoute returns the best route at instant or, while there is none, the most recent one.
func (s *Session) FindRoute(instant time.Duration) oracle.Connection {
	if len(s.Connections) == 0 {
		return oracle.Connection{}
	}
	next := sort.Search(len(s.Connections), func(index int) bool { return s.Connections[index].Start > instant })
	return s.Connections[max(0, next-1)]
}

// GetJoinTime returns when the first peer started, or the end of the run if none did.
func (s *Session) GetJoinTime() time.Duration {
	for _, instance := range s.Instances {
		if !s.IsSFU(instance.Role) {
			return instance.Measured.Start
		}
	}
	return s.Run.Duration
}

// FindStatusTimes returns when a measured instance reported status.
func (s *Session) FindStatusTimes(instance int, status wire.Status) Times {
	measured := s.Instances[instance].Measured
	var flag Flag
	for _, report := range s.Statuses {
		if report.Instance == instance {
			flag.Set(report.At, report.Value.Status == status)
		}
	}
	return flag.GetTimes().Clip(measured.Start, measured.End)
}

// FindSettingTimes returns when a running instance reports settings that match.
func (s *Session) FindSettingTimes(instance int, matches func(history.Settings) bool) Times {
	var flag Flag
	for _, report := range s.Settings {
		if report.Instance == instance {
			flag.Set(report.At, matches(report.Settings))
		}
	}
	return flag.GetTimes().Intersect(s.Instances[instance].Running)
}

// FindChoiceTimes returns the times from each action set of a role's user until
// the next action unset. id selects a transfer, or is 0.
func (s *Session) FindChoiceTimes(role wire.Role, set, unset scenario.Action, id wire.TransferID) Times {
	var flag Flag
	for _, action := range s.Actions {
		if s.Roles[action.Instance] == role && action.Transfer == id && (action.Kind == set || action.Kind == unset) {
			flag.Set(action.At-action.Elapsed, action.Kind == set)
		}
	}
	return flag.GetTimes()
}

func (s *Session) deriveInstances() {
	s.Instances = make([]Instance, len(s.Roles))
	suspended := make([]Flag, len(s.Roles))
	newest := map[wire.Role]*Period{}
	for _, event := range s.Events {
		measured, role := &s.Instances[event.Instance].Measured, s.Roles[event.Instance]
		switch event.Kind {
		case history.Started:
			if previous := newest[role]; previous != nil {
				previous.End = min(previous.End, event.At)
			}
			*measured, newest[role] = Period{Start: event.At, End: s.Run.Duration}, measured
		case history.Stopped:
			measured.End = min(measured.End, event.At)
		case history.Suspended, history.Resumed:
			suspended[event.Instance].Set(event.At, event.Kind == history.Suspended)
		}
	}
	for index := range s.Instances {
		instance := &s.Instances[index]
		instance.Role, instance.FirstUpdateAt = s.Roles[index], clock.Never
		instance.Running = interval.New(instance.Measured.Start, instance.Measured.End).Subtract(suspended[index].GetTimes())
	}
	for _, message := range slices.Backward(s.Signaling) {
		if message.Received.GetUpdate() != nil {
			s.Instances[message.Instance].FirstUpdateAt = message.At
		}
	}
}

func (s *Session) deriveAvailability() {
	routes := make([]Period, len(s.Connections))
	for index, connection := range s.Connections {
		routes[index] = Period(connection.Interval)
	}
	s.Connected = interval.Merge(routes)
	if len(s.Decodes) > 0 {
		s.Enabled = interval.New(s.Decodes[0].GetDecodeTime(), s.Run.Duration)
	}
	var mediaFailures Times
	for _, role := range Roles {
		device := s.getDeviceRecords(role)
		s.Connected = s.Connected.Intersect(device.findRunningTimes(role))
		s.Enabled = s.Enabled.
			Subtract(device.FindChoiceTimes(role, scenario.PauseVideo, scenario.ResumeVideo, 0)).
			Subtract(device.FindImposedTimes(role, scenario.PauseVideo, scenario.ResumeVideo)).
			Subtract(device.FindChoiceTimes(role, scenario.Leave, "", 0))
		mediaFailures = mediaFailures.Union(device.findMediaFailures(role))
	}
	if s.RemovedAt != nil {
		s.Enabled = s.Enabled.Clip(-clock.Never, *s.RemovedAt)
	}
	s.Usable = s.Connected.Intersect(s.Enabled).Subtract(mediaFailures)
}

func (s *Session) findRunningTimes(role wire.Role) Times {
	var running Times
	for _, instance := range s.Instances {
		if instance.Role == role {
			running = running.Union(instance.Running)
		}
	}
	return running
}

func (s *Session) findMediaFailures(role wire.Role) Times {
	var failed Flag
	for _, event := range s.Events {
		if s.Roles[event.Instance] == role && (event.Kind == history.MediaFailed || event.Kind == history.MediaRestored) {
			failed.Set(event.At, event.Kind == history.MediaFailed)
		}
	}
	return failed.GetTimes()
}
