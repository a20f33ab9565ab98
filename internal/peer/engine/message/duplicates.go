package message

import "github.com/galewright/galewright/internal/wire"

// maxRememberedCount exceeds the messages that all participants of a call can repeat, and the chat that an SFU replays.
const maxRememberedCount = 16 * MaxBufferedCount

// DuplicateFilter finds the messages that their sender has repeated on another leg. The zero value is usable.
type DuplicateFilter struct {
	// seen has the newest reliable messages, which order lists, oldest first.
	seen  map[senderMessage]bool
	order []senderMessage
	// newestValues holds the ID of the newest latest value of each key.
	newestValues map[string]uint64
}

// senderMessage includes the sender, so that no participant can suppress the messages of another.
type senderMessage struct {
	sender string
	id     uint64
}

// AdmitMessage returns false for a repeated message, and for a latest value that a newer one has overtaken.
func (f *DuplicateFilter) AdmitMessage(message wire.Message) bool {
	if message.ID == 0 {
		return true
	}
	if f.seen == nil {
		f.seen, f.newestValues = map[senderMessage]bool{}, map[string]uint64{}
	}
	if message.LatestValue {
		return f.admitValue(message)
	}
	key := senderMessage{message.Sender, message.ID}
	if f.seen[key] {
		return false
	}
	if f.seen[key], f.order = true, append(f.order, key); len(f.order) > maxRememberedCount {
		delete(f.seen, f.order[0])
		f.order = f.order[1:]
	}
	return true
}

func (f *DuplicateFilter) admitValue(message wire.Message) bool {
	newest := f.newestValues[message.GetKey()]
	if newest>>wire.MessageCounterBits == message.ID>>wire.MessageCounterBits && message.ID <= newest {
		return false
	}
	if len(f.newestValues) >= maxRememberedCount {
		clear(f.newestValues)
	}
	f.newestValues[message.GetKey()] = message.ID
	return true
}
