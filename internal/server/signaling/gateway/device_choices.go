package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// A device that no leader registers cannot replace its user's earlier device. Its mute and pause reach that
// device through all gateways, because without a leader nobody knows which of them has its socket.

// maxDeviceChoicesSize bounds what one socket makes every node receive in each resendInterval.
const maxDeviceChoicesSize = 128

// unregisteredChoices is the newest wire.Report.DeviceChoices of a socket.
type unregisteredChoices struct {
	// choices is nil if there are none.
	choices                 *wire.DeviceChoices
	reportedAt, announcedAt time.Time
}

// takeDeviceChoices removes the choices from report, which may be nil, and keeps them.
func (s *Socket) takeDeviceChoices(report *wire.Report) {
	choices := report.GetDeviceChoices()
	if choices == nil {
		return
	}
	if report.DeviceChoices = nil; !s.isAttached && choices.SizeVT() <= maxDeviceChoicesSize {
		choices.Role, choices.InstanceId = s.identity.Role, s.identity.Instance.GetId()
		choices.TokenIssuedAt = s.identity.TokenIssuedAt
		s.unregistered.choices, s.unregistered.reportedAt = choices, s.reportedAt
	}
}

// announceDeviceChoices follows each resendInterval in which no leader has accepted the socket.
func (s *Socket) announceDeviceChoices(now time.Time) {
	state := &s.unregistered
	if state.choices == nil || s.isAttached || now.Sub(state.announcedAt) < resendInterval {
		return
	}
	state.announcedAt = now
	notice := &nodewire.DeviceChoicesNotice{SessionId: s.identity.SessionId, Choices: state.choices.CloneVT()}
	notice.Choices.SentAtMs += now.Sub(state.reportedAt).Milliseconds()
	s.gateway.HandleDeviceChoices(notice)
	s.gateway.sendToOtherNodes(&nodewire.GatewayMessage{DeviceChoices: notice})
}

// HandleDeviceChoices passes notice to this node's sockets of its session.
func (g *Gateway) HandleDeviceChoices(notice *nodewire.DeviceChoicesNotice) {
	for _, role := range [...]token.Role{token.RoleField, token.RoleExpert} {
		if owner := g.clients[clientKey{notice.SessionId, role}]; owner != nil {
			for _, s := range owner.sockets {
				if s.identity.Instance.GetId() != notice.Choices.GetInstanceId() {
					s.sendMessage(&wire.ServerMessage{DeviceChoices: notice.Choices})
				}
			}
		}
	}
}
