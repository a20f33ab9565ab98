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
		DatesStart: identity.DatesStart, TokenIssuedAt: identity.TokenIssuedAt,
	}
	if forward.InstanceAgeMs != nil {
		register.AgeMs = new(*forward.InstanceAgeMs + s.config.Clock.Now().Sub(receivedAt).Milliseconds())
	}
	return &registry.Command{
		SessionId: identity.SessionId, Register: register,
		TimeMs: s.config.Clock.GetWallTime().UnixMilli(), FormatVersion: s.leader.formatVersion,
	}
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
