package forwarding

import (
	"regexp"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// ChatTopic is the only topic whose reliable messages a late joiner receives. Others may be commands.
	ChatTopic = "chat"
	// maxHistorySize bounds the history of a call, and maxQueueSize what waits for one participant beyond the leg's own buffer.
	maxHistorySize = 512 << 10
	maxQueueSize   = 4 << 20
	// messageOverhead is what a message counts for besides its payload.
	messageOverhead = 256
)

// MessageQueue holds messages in order, with only the newest of each latest value. The zero value is usable.
type MessageQueue struct {
	messages []wire.Message
	size     int
}

// addMessage returns the number of old messages that it has dropped to stay within maxSize.
func (q *MessageQueue) addMessage(message wire.Message, maxSize int) (droppedCount int) {
	isReplaced := func(old wire.Message) bool { return old.LatestValue && old.GetKey() == message.GetKey() }
	if message.LatestValue {
		if index := slices.IndexFunc(q.messages, isReplaced); index >= 0 {
			q.size -= len(q.messages[index].Payload) + messageOverhead
			q.messages = slices.Delete(q.messages, index, index+1)
		}
	}
	q.messages, q.size = append(q.messages, message), q.size+len(message.Payload)+messageOverhead
	for ; q.size > maxSize; droppedCount++ {
		q.removeOldest()
	}
	return droppedCount
}

func (q *MessageQueue) removeOldest() {
	q.size -= len(q.messages[0].Payload) + messageOverhead
	q.messages[0], q.messages = wire.Message{}, q.messages[1:]
}

// AddMessage queues message for one participant, and returns the number of older ones that exceed the limit and are lost.
func (q *MessageQueue) AddMessage(message wire.Message) (droppedCount int) {
	return q.addMessage(message, maxQueueSize)
}

// SendMessages passes the oldest messages to send until that returns false.
func (q *MessageQueue) SendMessages(send func(wire.Message) bool) {
	for len(q.messages) > 0 && send(q.messages[0]) {
		q.removeOldest()
	}
}

// History holds what a late joiner receives: the newest chat, and the last of each latest value. The zero value is usable.
type History struct{ queue MessageQueue }

// AddMessage takes each message of the call.
func (h *History) AddMessage(message wire.Message) {
	// A page repeats its unconfirmed messages, whose payloads begin with an ID.
	isRepeated := func(old wire.Message) bool {
		return old.GetKey() == message.GetKey() && pageChatID.Match(old.Payload) && slices.Equal(old.Payload, message.Payload)
	}
	if message.LatestValue || message.Topic == ChatTopic && !slices.ContainsFunc(h.queue.messages, isRepeated) {
		h.queue.addMessage(message, maxHistorySize)
	}
}

// RemoveLatestValues follows the departure of sender, whose pointer must not stay.
func (h *History) RemoveLatestValues(sender string) {
	messages := h.queue.messages
	h.queue = MessageQueue{}
	for _, message := range messages {
		if !message.LatestValue || message.Sender != sender {
			h.queue.addMessage(message, maxHistorySize)
		}
	}
}

// BuildQueue returns the first messages for the participant with the given ID.
func (h *History) BuildQueue(participantID string) (queue MessageQueue) {
	for _, message := range h.queue.messages {
		if message.Sender != participantID {
			queue.AddMessage(message)
		}
	}
	return queue
}

// pageChatID matches the start of a chat message of the call page.
var pageChatID = regexp.MustCompile(`^[0-9a-f-]{36}(/[0-9a-f-]{36})? `)

// SplitChatMessage returns the ID that the call page puts before its text, or "", and the text.
func SplitChatMessage(payload []byte) (id, text string) {
	prefix := pageChatID.Find(payload)
	return string(prefix), string(payload[len(prefix):])
}

// ConvertForLegacyDevice returns message as a device without wire.FeatureGroupCalls can
// parse it. The call page of such a release shows the sender's name as part of a chat message.
func ConvertForLegacyDevice(message wire.Message, senderName string) wire.Message {
	message.Sender, message.ID = "", 0
	if id := pageChatID.Find(message.Payload); id != nil && message.Topic == ChatTopic && !message.LatestValue {
		named := message
		if named.Payload = slices.Concat(id, []byte(senderName+": "), message.Payload[len(id):]); named.Validate() == nil {
			return named
		}
	}
	return message
}
