package simulation

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// messageState numbers the reliable messages of one instance. Their topic is the sender's name.
type messageState struct {
	sentCount uint32
	// addressee is the instance that ran and was admitted with the sender at the last message, or nil.
	addressee *instance
	// deliveredNumbers has the newest number from each sender.
	deliveredNumbers map[string]uint32
}

// sendMessages sends count reliable messages of random sizes.
func (i *instance) sendMessages(count int) {
	sim, m := i.simulator, &i.messages
	i.handleEvent(func(now time.Duration) {
		for range count {
			payload := make([]byte, 4+sim.Random.IntN(drawElement(sim, 100, 3000)))
			binary.BigEndian.PutUint32(payload, m.sentCount+1)
			if i.engine.SendMessage(now, wire.Message{Topic: i.name, Payload: payload}) != nil {
				return
			}
			m.sentCount++
			m.addressee = i.findAdmittedPartner()
			i.logf("USER sends message %d", m.sentCount)
		}
	})
}

func (i *instance) findAdmittedPartner() *instance {
	other := i.peer.getOtherPeer().getNewestInstance()
	if other == nil || len(i.paths) == 0 || len(other.paths) == 0 || !haveSameInstances(i.grant, other.grant) {
		return nil
	}
	return other
}

func haveSameInstances(a, b *wire.Grant) bool {
	return a.GetFieldGeneration() == b.GetFieldGeneration() && a.GetExpertGeneration() == b.GetExpertGeneration()
}

// DeliverMessage requires consecutive numbers. The first may follow those that an earlier instance was sent.
func (i *instance) DeliverMessage(message wire.Message) {
	number := binary.BigEndian.Uint32(message.Payload)
	previous := i.messages.deliveredNumbers[message.Topic]
	if number != previous+1 && (previous > 0 || i.number == 1) {
		i.simulator.reportf("%s received message %d of %s after message %d", i.name, number, message.Topic, previous)
	}
	i.messages.deliveredNumbers[message.Topic] = number
}

// checkMessages requires the delivery of all messages whose addressee still runs.
func (p *peer) checkMessages() error {
	sender, receiver := p.getNewestInstance(), p.getOtherPeer().getNewestInstance()
	sentCount, deliveredCount := sender.messages.sentCount, receiver.messages.deliveredNumbers[sender.name]
	if sender.messages.addressee == receiver && deliveredCount != sentCount && !p.session.detail.State.HasEnded() {
		return fmt.Errorf("%d of its %d messages were delivered", deliveredCount, sentCount)
	}
	return nil
}
