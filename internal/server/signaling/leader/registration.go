package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// startTimeFormat is the first registry format that stores the start of an instance.
const startTimeFormat = 4

// buildRegistration returns the command that registers the instance of forward, or stores its start if it is current.
func (s *shard) buildRegistration(forward *nodewire.Forward, receivedAt time.Time) *registry.Command {
	identity := forward.Socket
	register := &registry.RegisterInstance{
		Role: identity.Role, Instance: identity.Instance, SessionKnown: identity.SessionKnown,
		WasRegistered: forward.KnownVersion > 0, Subject: identity.Subject, Site: identity.Site,
		ReportsStartTime: identity.ReportsStartTime, TokenIssuedAt: identity.TokenIssuedAt,
		TokenMarginS: s.getTokenMargin(identity),
	}
	if forward.InstanceAgeMs != nil {
		register.AgeMs = new(*forward.InstanceAgeMs + s.config.Clock.Now().Sub(receivedAt).Milliseconds())
	}
	command := &registry.Command{SessionId: identity.SessionId, Register: register}
	s.setCommonFields(command)
	return command
}

func (s *shard) getTokenMargin(identity *nodewire.Socket) int64 {
	if !identity.IsTokenExternal {
		return 0
	}
	return registry.GetTokenMargin(s.config.Retention, s.leader.formatVersion)
}

// requestStartTime asks the gateway of forward for the instance's age, unless forward has it.
func (s *shard) requestStartTime(socket socketAddress, forward *nodewire.Forward) {
	if forward.InstanceAgeMs == nil {
		s.deliver(socket, &nodewire.Delivery{NeedsInstanceAge: true})
	}
}

func (s *session) needsStartTime(role wire.Role) bool {
	return s.shard.leader.formatVersion >= startTimeFormat && s.state.NeedsStartTime(role)
}

// storeStartTime follows a forward of a current instance whose start the registry lacks.
func (s *session) storeStartTime(socket socketAddress, forward *nodewire.Forward, receivedAt time.Time) {
	sender := s.getPeer(forward.Socket.Role)
	if s.shard.requestStartTime(socket, forward); forward.InstanceAgeMs == nil || sender.isStoringStart {
		return
	}
	sender.isStoringStart = true
	command := s.shard.buildRegistration(forward, receivedAt)
	command.Register.WasRegistered = true
	s.shard.proposeCommand(command, func(registry.Result, error) { sender.isStoringStart = false })
}

// remeasurement is the leader's request for a new age of an unregistered instance.
type remeasurement struct {
	instanceID  uint64
	requestedAt time.Time
}

// addStartDelay adds transitDelay to the age in forward if its instance is registered. A wrong estimate of a clock
// looks like a delay. It then dates the start too early, which at worst lets the later arrival win.
// For an unregistered instance it would cause a refusal, so that one's age is measured again, once.
func (s *shard) addStartDelay(forward *nodewire.Forward, transitDelay time.Duration, receivedAt time.Time) {
	if transitDelay == 0 || forward.InstanceAgeMs == nil {
		return
	}
	identity := forward.Socket
	switch state, instanceID := s.registry.GetSession(identity.SessionId), identity.Instance.GetId(); {
	case state == nil:
	case state.IsCurrentInstance(identity.Role, instanceID):
		*forward.InstanceAgeMs += transitDelay.Milliseconds()
	default:
		request := &s.loadSession(identity.SessionId).getPeer(identity.Role).remeasurement
		// A request stays until its answer is due, or two instances would replace each other's forever.
		if request.instanceID != instanceID && receivedAt.Sub(request.requestedAt) > 2*transitDelay {
			*request = remeasurement{instanceID, receivedAt}
		}
		if receivedAt.Add(-transitDelay).Before(request.requestedAt) {
			forward.InstanceAgeMs = nil
		}
	}
}
