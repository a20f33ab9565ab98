package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

// callbackTimes holds what an application takes for one message. The instances of a peer alternate.
var callbackTimes = [...]time.Duration{0, 200 * time.Millisecond}

// messageState numbers the reliable messages of one instance. Their topic is the sender's name.
type messageState struct {
	sentCount uint32
	// deliveredNumbers has the newest number from each sender.
	deliveredNumbers map[string]uint32
	// consumedCount is the highest number of this instance's messages that an application has consumed.
	consumedCount uint32
	// idleAt is when the application has consumed all delivered messages.
	idleAt time.Duration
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
			i.logf("USER sends message %d", m.sentCount)
		}
	})
}

func haveSameInstances(a, b *wire.Grant) bool {
	return a.GetFieldGeneration() == b.GetFieldGeneration() && a.GetExpertGeneration() == b.GetExpertGeneration()
}

// DeliverMessage requires consecutive numbers. The first may follow those that an earlier instance has consumed.
func (i *instance) DeliverMessage(message wire.Message) {
	if message.Topic == roster.Topic && i.peer.session.call != nil {
		i.handleRoster(message)
		return
	}
	sim, m, senders := i.simulator, &i.messages, i.peer.getOtherPeer().instances
	index := slices.IndexFunc(senders, func(other *instance) bool { return other.name == message.Topic })
	if index < 0 || len(message.Payload) < 4 {
		sim.reportf("%s received a message of %d bytes that nobody sent, on the topic %q",
			i.name, len(message.Payload), message.Topic)
		i.scheduleEvent(0, func(time.Duration) { i.engine.MarkMessageConsumed() })
		return
	}
	sender, number := &senders[index].messages, binary.BigEndian.Uint32(message.Payload)
	if previous := m.deliveredNumbers[message.Topic]; number != previous+1 && (previous > 0 || number > sender.consumedCount+1) {
		sim.reportf("%s received message %d of %s after message %d, and %d are consumed",
			i.name, number, message.Topic, previous, sender.consumedCount)
	}
	m.deliveredNumbers[message.Topic] = number
	m.idleAt = max(m.idleAt, sim.Now()) + callbackTimes[i.number%len(callbackTimes)]
	i.scheduleEvent(m.idleAt-sim.Now(), func(time.Duration) {
		sender.consumedCount = max(sender.consumedCount, number)
		i.engine.MarkMessageConsumed()
	})
}

// checkMessages requires that some instance of the other peer has consumed each message of a sender that still runs.
func (p *peer) checkMessages() error {
	if m := p.getNewestInstance().messages; m.consumedCount != m.sentCount && !p.session.detail.State.HasEnded() {
		return fmt.Errorf("%d of its %d messages were consumed", m.consumedCount, m.sentCount)
	}
	return nil
}
