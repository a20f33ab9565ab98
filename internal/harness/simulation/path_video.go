package simulation

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/wire"
)

// pathVideo drives the real packetizer, pacer and loss repair of one path. It implements media.Sink.
type pathVideo struct {
	path     *path
	sender   *media.Sender
	receiver *media.Receiver
	timer    timer
}

func (v *pathVideo) initialize(p *path) {
	*v = pathVideo{path: p, sender: media.NewSender(), receiver: media.NewReceiver(v), timer: newTimer(&p.instance.process, v.sendDue)}
}

func (p *path) SendFrame(frame wire.Frame) {
	if p.isConnected {
		p.video.sender.EnqueueFrame(p.instance.getTime(), frame)
		p.video.sendDue()
	}
}

func (p *path) SetConditions(conditions transport.Conditions) {
	p.video.sender.SetConditions(p.instance.getTime(), conditions)
	p.video.receiver.SetRoundTrip(conditions.RoundTrip)
}

// sendDue sends the packets and the repair requests that are due.
func (v *pathVideo) sendDue() {
	p, now := v.path, v.path.instance.getTime()
	if p.isClosed {
		return
	}
	for _, packet := range v.sender.AppendDuePackets(nil, now) {
		payload := slices.Clone(packet.Payload)
		p.sendPayload(len(payload)+packet.ElidedSize, func(remote *path) {
			packet.Payload = slices.Clone(payload)
			remote.video.receiver.PacketReceived(remote.instance.getTime(), packet)
			remote.video.sendDue()
		})
	}
	if feedback := v.receiver.Advance(now); len(feedback.Missing) > 0 || feedback.PictureLost {
		feedback.Missing = slices.Clone(feedback.Missing)
		p.sendPayload(len(feedback.Missing), func(remote *path) {
			remote.video.sender.FeedbackReceived(remote.instance.getTime(), feedback)
			remote.video.sendDue()
		})
	}
	if v.sender.TakeKeyframeRequest() {
		p.postCallback(p.handler.KeyframeNeeded)
	}
	v.timer.setDeadline(min(v.sender.GetDeadline(), v.receiver.GetDeadline()))
}

func (v *pathVideo) FrameReceived(frame wire.Frame) {
	v.path.postCallback(func() { v.path.handler.FrameReceived(frame) })
}

func (v *pathVideo) VideoPacketsReceived(arrival transport.VideoArrival) {
	v.path.postCallback(func() { v.path.handler.VideoPacketsReceived(arrival) })
}
