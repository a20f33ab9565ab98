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
	case !message.LatestValue:
		a.messages.tasks.post(func() {
			if callback != nil && !a.session.leavesMessagesToNextInstance() {
				callback(message)
			}
			a.session.handleEvent(func(time.Duration) { a.session.engine.MarkMessageConsumed() })
		})
	case callback != nil:
		a.postLatestValueLocked(callback, message)
	}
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
	_, posted := queue.latestValues[message.Topic]
	if queue.latestValues[message.Topic] = message; posted {
		return
	}
	queue.tasks.post(func() {
		a.session.mutex.Lock()
		newest := queue.latestValues[message.Topic]
		delete(queue.latestValues, message.Topic)
		a.session.mutex.Unlock()
		callback(newest)
	})
}
