package leader

import (
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire"
)

// credentialSize, in random bytes, makes relay usernames unique and passwords unguessable.
const credentialSize = 16

// placementState is what the choice of a session's relays depends on.
type placementState struct {
	// hasFailed is true if the newest placement found no relay with capacity.
	hasFailed bool
	location  *sessionLocation
	// complainedAt is when a peer's newest complaint about a relay was counted.
	complainedAt time.Time
}

// awaitsRelay reports whether a stalled session, for which the peers report reason, waits for a relay. Each retry
// passes through the admission queue, and peers of earlier releases take the refusal for a full queue.
func (s *session) awaitsRelay(reason wire.Reason) bool {
	return s.placement.hasFailed &&
		(reason == wire.Reason_ADMISSION_QUEUED || s.admissionEntry != nil && s.admissionEntry.request.isAttempt())
}

// explainRefusal returns the reason of the reply to command.
func explainRefusal(command *registry.PeerRequest, result wire.Result) wire.Reason {
	if result == wire.Result_RETRY_LATER && command.Admitted && command.Relay == nil {
		return wire.Reason_RELAY_UNAVAILABLE
	}
	return wire.Reason_NO_REASON
}

// placePaths adds to command the servers of the paths that it creates or activates.
// It returns the relays that failed the session, if the command applies.
func (s *session) placePaths(command *registry.PeerRequest) (failedRelayIDs []string) {
	begin, add := command.Request.GetBeginAttempt(), command.Request.GetAddPath()
	if step := begin.GetStep(); step == wire.Step_PATH_RESTART || step == wire.Step_REJOIN ||
		add.GetKind() == wire.PathKind_DIRECT {
		command.StunUrls = s.shard.config.Relays.ListSTUNURLs(s.listRegions())
	}
	if command.Admitted {
		request := s.addRegions(pool.Request{Standby: add != nil, IsUrgent: s.needsSpareNow(), Avoid: s.listRelaysInUse(0)})
		if request.Standby {
			request.Avoid = nil
			for _, path := range s.listUsableRelayPaths() {
				request.Avoid = append(request.Avoid, s.state.FindPlacement(path.Id).Config.RelayId)
			}
		}
		for _, key := range s.iterateRelayPaths {
			if key.isRetired {
				request.Retired = append(request.Retired, key.id)
			}
		}
		command.KeepsThirdRelay = s.shard.leader.keepsThirdRelay()
		s.spreadOverRegions(command, &request)
		s.placeRelayPath(command, request)
	}
	if begin.GetStep() != wire.Step_RELAY_FALLBACK {
		return nil
	}
	// The loser of a race must not count against the relay's headroom.
	if begin.UsePath != 0 && s.checkRequest(command).Code == wire.Result_APPLIED {
		// Without current rates the path keeps those of its placement; the relay still enforces its limit.
		if placement, err := s.shard.config.Relays.Activate(
			s.state.FindPlacement(begin.UsePath).Config.RelayId,
		); err == nil {
			command.RelayRates = convertRates(placement)
		}
	}
	if begin.Reason == wire.Reason_PATH_SWITCH {
		return nil
	}
	return s.listRelaysInUse(begin.UsePath)
}

// needsSpareNow reports whether a new spare path would carry the session at once.
func (s *session) needsSpareNow() bool {
	now, grant := s.shard.config.Clock.Now(), s.state.Grant
	return s.isReachable(wire.Role_FIELD, now) && (s.isStalled(now) || grant.FindPath(wire.PathID(grant.ActivePath)).GetRetired())
}

// awaitsWorkingPath reports whether the session is stalled although its field peer is present.
func (s *session) awaitsWorkingPath(now time.Time) bool {
	return s.isStalled(now) && s.isReachable(wire.Role_FIELD, now)
}

// listRelaysInUse returns the relays of the paths in use, except that of exceptPathID.
func (s *session) listRelaysInUse(exceptPathID uint32) []string {
	var relayIDs []string
	for _, path := range s.state.Grant.Paths {
		if path.Kind == wire.PathKind_RELAY && path.InUse && !path.Retired && path.Id != exceptPathID {
			relayIDs = append(relayIDs, s.state.FindPlacement(path.Id).Config.RelayId)
		}
	}
	return relayIDs
}

// placeRelayPath adds a relay and new credentials to command, unless no relay has capacity.
func (s *session) placeRelayPath(command *registry.PeerRequest, request pool.Request) {
	chosen, err := s.shard.config.Relays.Place(request)
	if s.placement.hasFailed = err != nil; s.placement.hasFailed {
		return
	}
	command.RelayRates = convertRates(chosen)
	command.Relay = &registry.Placement{RelayIncarnation: chosen.Incarnation, Config: &wire.PathConfig{
		RelayId:    chosen.RelayID,
		ServerUrls: chosen.URLs,
		Username:   s.generateCredential(),
		Password:   s.generateCredential(),
	}}
}

func (s *session) generateCredential() string {
	var random [credentialSize]byte
	if _, err := io.ReadFull(s.shard.config.Random, random[:]); err != nil {
		panic(fmt.Errorf("leader: read random bytes: %w", err))
	}
	return hex.EncodeToString(random[:])
}

func convertRates(placement pool.Placement) *registry.RelayRates {
	return &registry.RelayRates{StartRate: uint64(placement.StartRate), MaxRate: uint64(placement.RateCap)}
}

func (s *session) updateReservation() {
	if s.state.HasEnded() {
		s.shard.reservations.Release(s.state.Id)
	} else {
		s.shard.reservations.Reserve(s.buildReservation())
	}
}

func (s *session) buildReservation() pool.Reservation {
	reservation := pool.Reservation{SessionID: s.state.Id, Epoch: s.state.Grant.Epoch, Version: s.state.Version}
	for _, path := range s.state.Grant.Paths {
		if path.Kind != wire.PathKind_RELAY {
			continue
		}
		placement := s.state.FindPlacement(path.Id)
		config := placement.Config
		reservation.Paths = append(reservation.Paths, pool.Path{
			ID:          path.Id,
			RelayID:     config.RelayId,
			Username:    config.Username,
			Password:    config.Password,
			Standby:     !path.InUse,
			PeerAbsent:  s.isPeerGone(),
			RateCap:     int64(path.MaxRate),
			ICEUfrag:    placement.IceUfrag,
			ICEPassword: placement.IcePassword,
		})
	}
	return reservation
}
