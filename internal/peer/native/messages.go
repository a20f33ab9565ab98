package native

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// messageQueue holds messages for the application. The session's mutex protects its fields.
type messageQueue struct {
	tasks taskQueue
	// latestValues holds the undelivered value of each topic.
	latestValues map[string]wire.Message
}

// SendMessage queues a copy of message for the other peer.
func (s *Session) SendMessage(message wire.Message) (err error) {
	s.handleEvent(func(now time.Duration) { err = s.engine.SendMessage(now, message) })
	return err
}

func (a *applicationOutput) DeliverMessage(message wire.Message) {
	switch callback := a.session.config.Events.MessageReceived; {
	case a.session.engine.IsRoster(message):
		a.deliverRosterLocked(message)
	case !message.LatestValue:
		a.messages.tasks.post(func() {
			if callback != nil && !a.session.leavesMessagesToNextInstance() {
				callback(message)
			}
			a.session.markMessageConsumed()
		})
	case callback != nil:
		a.postLatestValueLocked(callback, message)
	}
}

func (s *Session) markMessageConsumed() {
	s.handleEvent(func(time.Duration) { s.engine.MarkMessageConsumed() })
}

func (s *Session) leavesMessagesToNextInstance() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.engine.LeavesMessagesToNextInstance()
}

func (a *applicationOutput) postLatestValueLocked(callback func(wire.Message), message wire.Message) {
	queue := &a.messages
	if queue.latestValues == nil {
		queue.latestValues = map[string]wire.Message{}
	}
	_, posted := queue.latestValues[message.GetKey()]
	if queue.latestValues[message.GetKey()] = message; posted {
		return
	}
	queue.tasks.post(func() {
		a.session.mutex.Lock()
		newest := queue.latestValues[message.GetKey()]
		delete(queue.latestValues, message.GetKey())
		a.session.mutex.Unlock()
		callback(newest)
	})
}
