package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// createPath adds a spare path with the servers that command carries for kind.
func (m *mutation) createPath(kind wire.PathKind, command *PeerRequest) *wire.Path {
	placement := command.Relay
	if kind == wire.PathKind_DIRECT {
		placement = &Placement{Config: &wire.PathConfig{ServerUrls: command.StunUrls}}
	}
	m.session.LastPathId++
	path := &wire.Path{Id: m.session.LastPathId, Kind: kind}
	if kind == wire.PathKind_RELAY {
		path.IsDetour, m.grant.KeepsTwoRelays = command.IsDetour, m.grant.KeepsTwoRelays || command.KeepsTwoRelays
		m.grant.KeepsThirdRelay = m.grant.KeepsThirdRelay || command.KeepsThirdRelay
	}
	applyRates(path, command.RelayRates)
	placement.Config.Id, placement.Config.Kind = path.Id, kind
	m.grant.Paths = append(m.grant.Paths, path)
	m.session.Placements = append(m.session.Placements, placement)
	m.markChanged(&placement.Version)
	m.markChanged(&m.grant.Version)
	return path
}

func applyRates(path *wire.Path, rates *RelayRates) {
	if path.Kind == wire.PathKind_RELAY && rates != nil {
		path.StartRate, path.MaxRate = rates.StartRate, rates.MaxRate
	}
}

// putPathInUse puts the path pathID in use, or a new one if pathID is 0, and
// returns its ID. It drops the other paths of kind, except the active one and the other standby.
func (m *mutation) putPathInUse(kind wire.PathKind, pathID uint32, command *PeerRequest) uint32 {
	used := m.grant.FindPath(wire.PathID(pathID))
	var otherStandby *wire.Path
	if used == nil {
		used = m.createPath(kind, command)
	} else {
		applyRates(used, command.RelayRates)
		if other := m.findOtherRelay(used); !other.GetInUse() {
			otherStandby = other
		}
	}
	used.InUse = true
	m.dropPaths(func(path *wire.Path) bool {
		return path.Kind == kind && path != used && path != otherStandby && path.Id != m.grant.ActivePath
	})
	return used.Id
}

// findOtherRelay returns the newest usable relay path besides first and the active path, if the session keeps two besides that.
func (m *mutation) findOtherRelay(first *wire.Path) (other *wire.Path) {
	standbyCount := m.grant.GetMaxRelayCount()
	if m.grant.FindPath(wire.PathID(m.grant.ActivePath)).GetKind() == wire.PathKind_RELAY {
		standbyCount--
	}
	if standbyCount < 2 {
		return nil
	}
	for _, path := range m.grant.Paths {
		if path != first && path.Id != m.grant.ActivePath && path.Kind == wire.PathKind_RELAY && !path.Retired {
			other = path
		}
	}
	return other
}

// rebuildPaths is the side effect of a rejoin. Without a relay, it creates the direct path only.
func (m *mutation) rebuildPaths(command *PeerRequest, admitsInstance bool) {
	wasRelayed := m.grant.FindPath(wire.PathID(m.grant.ActivePath)).GetKind() == wire.PathKind_RELAY
	if admitsInstance {
		m.grant.FieldGeneration = m.session.GetPeer(wire.Role_FIELD).GetGeneration()
		m.grant.ExpertGeneration = m.session.GetPeer(wire.Role_EXPERT).GetGeneration()
		m.dropPaths(func(*wire.Path) bool { return true })
	}
	m.grant.PreferredPath = m.putPathInUse(wire.PathKind_DIRECT, 0, command)
	if command.Relay != nil {
		if relayPathID := m.putPathInUse(wire.PathKind_RELAY, 0, command); wasRelayed {
			m.grant.PreferredPath = relayPathID
		}
	}
}

// activatePath keeps the path pathID. The newest other relay path stays as a spare, and so do the newest direct path of
// a relayed session, the other standby, and a relay path evidenceID, which carries the session.
func (m *mutation) activatePath(pathID, evidenceID uint32) {
	active := m.grant.FindPath(wire.PathID(pathID))
	m.grant.ActivePath, m.grant.PreferredPath = pathID, pathID
	m.recordActivation(active)
	spares := map[wire.PathKind]*wire.Path{}
	for _, path := range m.grant.Paths {
		isSecondStandby := !m.rules.keepsOneStandby && path != active && path.Kind == wire.PathKind_RELAY && !path.Retired
		if path.Kind != active.Kind || isSecondStandby {
			spares[path.Kind], path.InUse = path, false
		}
	}
	otherStandby := m.findOtherRelay(spares[wire.PathKind_RELAY])
	m.dropPaths(func(path *wire.Path) bool {
		carriesSession := !m.rules.dropsRelayPathOfEvidence && path.Id == evidenceID && path.Kind == wire.PathKind_RELAY
		return path != active && path != spares[path.Kind] && path != otherStandby && !carriesSession
	})
}

// dropPaths closes the matching paths. If the preferred path is among them, the
// active path becomes preferred, or else the newest path in use.
func (m *mutation) dropPaths(matches func(*wire.Path) bool) {
	grant := m.grant
	isDropped := func(id uint32) bool { return grant.FindPath(wire.PathID(id)) == nil }
	grant.Paths = slices.DeleteFunc(grant.Paths, matches)
	m.session.Placements = slices.DeleteFunc(
		m.session.Placements, func(p *Placement) bool { return isDropped(p.Config.Id) },
	)
	if isDropped(grant.ActivePath) {
		grant.ActivePath = 0
	}
	if isDropped(grant.PreferredPath) {
		grant.PreferredPath = grant.ActivePath
		for _, path := range grant.Paths {
			if path.InUse && grant.ActivePath == 0 {
				grant.PreferredPath = path.Id
			}
		}
	}
	m.markChanged(&grant.Version)
}

func (m *mutation) setRetired(pathID uint32, retired bool) Result {
	path := m.grant.FindPath(wire.PathID(pathID))
	if path == nil {
		return pathNotFound
	}
	if path.Retired != retired {
		path.Retired = retired
		m.markChanged(&m.grant.Version)
	}
	return applied
}

func (m *mutation) setCredentials(description *wire.Description) Result {
	placement := m.session.FindPlacement(description.Path)
	if placement == nil {
		return pathNotFound
	}
	placement.IceUfrag, placement.IcePassword = description.IceUfrag, description.IcePassword
	return applied
}
