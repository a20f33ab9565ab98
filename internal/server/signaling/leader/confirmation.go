package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// confirmationTimeout is the silence of a receiver after which the transfers of an ended session fail without its
// confirmation. It covers a reload or a change of node, and the sender waits for as long.
const confirmationTimeout = 15 * time.Second

// recordUnregisteredPresence lets an instance that started after the end of the session take its time to confirm.
// One with another store only waits for the confirmation.
func (s *session) recordUnregisteredPresence(identity *nodewire.Socket, now time.Time) {
	if identity.Instance.GetStoreId() == s.state.GetPeer(identity.Role).GetInstance().GetStoreId() {
		s.getPeer(identity.Role).heardAt = now
	}
}

// handleUnregisteredRequest serves an instance that started after the end of the session. Its store may hold a
// file that its predecessor could not confirm, or freezes that it could not report.
func (s *session) handleUnregisteredRequest(identity *nodewire.Socket, received *request) {
	last, request := s.state.GetPeer(identity.Role).GetInstance(), received.command.Request
	switch {
	case request.GetConfirmTransfers() != nil:
		s.handleRequest(received)
	case request.GetRecordFreezes() != nil && last != nil && identity.Instance.GetStoreId() == last.StoreId:
		received.command.InstanceId = last.Id
		s.handleRequest(received)
	default:
		s.finishRequest(received, wire.Result_STALE, 0, "the session has ended")
	}
}

// selectConfirmationTimeout returns the command that fails the awaited transfers of a silent receiver, or nil.
func (s *session) selectConfirmationTimeout(now time.Time) *registry.Command {
	for _, role := range roles {
		awaited := s.state.ListAwaitedTransfers(role)
		if awaited != nil && s.hasPassed(selectLater(s.getPeer(role).heardAt, s.loadedAt).Add(confirmationTimeout), now) {
			return &registry.Command{Request: &registry.PeerRequest{Role: role, Request: &wire.Request{
				Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: &wire.ConfirmTransfers{Incomplete: awaited}},
			}}}
		}
	}
	return nil
}
