// Package paths opens and closes the granted paths, exchanges their descriptions,
// and decides which paths a session should have. The data plane chooses among their routes.
package paths

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxClosedCount is more than the paths of two grants.
const maxClosedCount = 16

// Output drives a transport. Its methods must not call the Set.
type Output interface {
	OpenPath(config *wire.PathConfig)
	ClosePath(id wire.PathID)
	SetRemoteDescription(id wire.PathID, payload []byte)
}

// Path is the state of one open path.
type Path struct {
	*wire.Path
	// RetiredAt is valid while the path is retired.
	OpenedAt, RetiredAt time.Duration
	// AnsweredAt is when the other peer last acknowledged a packet of any of its routes; 0 if it never has.
	AnsweredAt time.Duration
}

type openPath struct {
	Path
	// description is the newest local one until the other peer acknowledges it.
	description                   *wire.Description
	descriptionDueAt              time.Duration
	localSequence, remoteSequence uint32
	// The description sentSequence left through signaling at sentAt, which is 0 once it is acknowledged.
	sentSequence uint32
	sentAt       time.Duration
	// ticketConfig is nil for a granted path.
	ticketConfig *wire.PathConfig
	rendezvous   rendezvousDelivery
	relayID      string
	// overdueAt is when signaling should have acknowledged a description of this path; 0 until it has sent one.
	overdueAt time.Duration
	// routedSequence is that of the newest description that was sent on the routes.
	routedSequence uint32
}

// Set holds the open paths of one instance.
type Set struct {
	output Output
	open   []*openPath
	// configs belong to paths that are not open yet.
	configs []*wire.PathConfig
	// closed lists the newest closed paths, which are never opened again.
	closed []wire.PathID
	listed []Path
	// instances may use the open paths.
	instances instancePair
}

// NewSet returns an empty Set.
func NewSet(output Output) *Set { return &Set{output: output} }

func (s *Set) find(id wire.PathID) *openPath {
	for _, path := range s.open {
		if wire.PathID(path.Id) == id {
			return path
		}
	}
	return nil
}

// IsOpen is the fence for transport callbacks.
func (s *Set) IsOpen(id wire.PathID) bool { return s.find(id) != nil }

// GetRelayID returns the relay of an open path, or "".
func (s *Set) GetRelayID(id wire.PathID) string {
	if path := s.find(id); path != nil {
		return path.relayID
	}
	return ""
}

// AddConfigs keeps configs until Synchronize opens their paths.
func (s *Set) AddConfigs(configs []*wire.PathConfig) { s.configs = append(s.configs, configs...) }

// Synchronize opens the paths of grant, which may be nil, and then closes all others but its instances' ticket paths. It keeps
// the configurations of the paths of newest. It reports whether it opened any.
func (s *Set) Synchronize(now time.Duration, grant, newest *wire.Grant) (hasOpened bool) {
	s.configs = slices.DeleteFunc(s.configs, func(config *wire.PathConfig) bool {
		id := wire.PathID(config.Id)
		granted := grant.FindPath(id)
		if granted != nil && !s.IsOpen(id) && !slices.Contains(s.closed, id) {
			opened := Path{Path: granted, OpenedAt: now, RetiredAt: now}
			s.open = append(s.open, &openPath{Path: opened, relayID: config.RelayId})
			s.output.OpenPath(config)
			hasOpened = true
		}
		return granted != nil || newest.FindPath(id) == nil
	})
	for _, path := range slices.Clone(s.open) {
		if granted := grant.FindPath(wire.PathID(path.Id)); granted != nil {
			if !path.Retired {
				path.RetiredAt = now
			}
			path.Path.Path = granted
		} else if !path.isFromTicket() || getInstancePair(grant) != s.instances {
			s.Close(wire.PathID(path.Id))
		}
	}
	s.instances = getInstancePair(grant)
	return hasOpened
}

// Close closes a path for good, if it is open.
func (s *Set) Close(id wire.PathID) {
	if path := s.find(id); path != nil {
		s.open = slices.DeleteFunc(s.open, func(other *openPath) bool { return other == path })
		s.closed = append(s.closed[max(len(s.closed)+1-maxClosedCount, 0):], id)
		s.output.ClosePath(id)
	}
}

// FindClosed returns a path that grant lists although it is closed, or 0.
func (s *Set) FindClosed(grant *wire.Grant) wire.PathID {
	for _, id := range s.closed {
		if grant.FindPath(id) != nil {
			return id
		}
	}
	return 0
}

// ListGranted returns the records of the open paths, including those that a ticket has opened.
func (s *Set) ListGranted() []*wire.Path {
	granted := make([]*wire.Path, len(s.open))
	for index, path := range s.open {
		granted[index] = path.Path.Path
	}
	return granted
}

// ListPaths returns the open paths of the grant, oldest first. The result is valid until the next call.
func (s *Set) ListPaths(getAnsweredAt func(wire.PathID) time.Duration) []Path {
	s.listed = s.listed[:0]
	for _, path := range s.open {
		path.AnsweredAt = max(path.AnsweredAt, getAnsweredAt(wire.PathID(path.Id)))
		if !path.isFromTicket() {
			s.listed = append(s.listed, path.Path)
		}
	}
	return s.listed
}
