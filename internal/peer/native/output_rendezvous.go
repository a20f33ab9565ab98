package native

import (
	"crypto/rand"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire/ticket"
)

// rendezvousOutput drives the transport's links to relays. The session's mutex protects it.
type rendezvousOutput struct {
	session *Session
	opener  transport.RendezvousOpener
	links   map[rendezvous.LinkID]transport.RendezvousLink
}

// enableTickets completes config if the session's transport can reach a rendezvous. A custom
// policy models another product, in which only the paths in use carry data.
func enableTickets(s *Session, config engine.Config) engine.Config {
	if opener, isOpener := s.config.Transport.(transport.RendezvousOpener); isOpener && config.Tuning.Policy == nil {
		config.Rendezvous = &rendezvousOutput{s, opener, map[rendezvous.LinkID]transport.RendezvousLink{}}
		config.Instance.RendezvousSecret = make([]byte, ticket.SecretSize)
		rand.Read(config.Instance.RendezvousSecret)
	}
	return config
}

func (o *rendezvousOutput) OpenRendezvous(id rendezvous.LinkID, urls []string) {
	o.links[id] = o.opener.OpenRendezvous(urls, func(packet []byte) {
		o.session.handleEvent(func(now time.Duration) { o.session.engine.HandleRendezvousPacket(now, id, packet) })
	})
}

func (o *rendezvousOutput) SendRendezvous(id rendezvous.LinkID, packet []byte) {
	o.links[id].SendPacket(packet)
}

func (o *rendezvousOutput) CloseRendezvous(id rendezvous.LinkID) {
	o.links[id].Close()
	delete(o.links, id)
}
