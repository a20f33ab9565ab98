package netem

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem/tcpmodel"
)

// packet is a UDP datagram or a TCP segment on a link.
type packet struct {
	data    []byte
	segment *tcpmodel.Segment
	// sender is set for a datagram that a peer sends, at sentAt.
	sender *udpSocket
	sentAt time.Duration
	// size is the nominal size with IP headers, summed over the records of a bundle.
	size   int
	remote netip.AddrPort
	path   scenario.Path
	// deliver is called when the packet leaves the pipe.
	deliver func(now time.Duration, arrived packet)
}

// pipe is one direction of a link.
type pipe struct {
	*linkmodel.Pipe[packet]
	shaper *Shaper
}

func (s *Shaper) newPipe(linkIndex, direction int) pipe {
	deliver := func(now time.Duration, arrived packet) { arrived.deliver(now, arrived) }
	return pipe{linkmodel.NewPipe(&s.scheduler, s.config.Plan.NewRandom("link", linkIndex, direction), deliver), s}
}

// sendPacket passes one nominal packet through the pipe.
func (p pipe) sendPacket(now time.Duration, sent packet) {
	verdict := p.admitPacket(now, &sent)
	p.enqueueDelayed(now, sent, verdict.DelayedCount)
	if verdict.InOrder {
		p.enqueue(now, sent, 0)
	}
}

// admitPacket adds the loss of the remote node to the link's verdict on one nominal packet.
func (p pipe) admitPacket(now time.Duration, sent *packet) linkmodel.Verdict {
	verdict := p.AdmitPacket(now, sent.size, linkmodel.Class(sent.path))
	if getLoss := p.shaper.getRemoteLoss; getLoss != nil && p.DrawBernoulli(getLoss(sent.remote)) {
		return linkmodel.Verdict{}
	}
	return verdict
}

// enqueueDelayed enqueues count copies of a packet, each with its own extra delay.
func (p pipe) enqueueDelayed(now time.Duration, sent packet, count int) {
	for range count {
		sent.data = bytes.Clone(sent.data)
		p.enqueue(now, sent, p.DrawExtraDelay())
	}
}

func (p pipe) enqueue(now time.Duration, sent packet, extraDelay time.Duration) {
	p.EnqueuePacket(now, sent, linkmodel.Class(sent.path), extraDelay)
}
