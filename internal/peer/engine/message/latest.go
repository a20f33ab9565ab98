package message

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// latestValue is the newest message of one topic.
type latestValue struct {
	topic   string
	encoded []byte
	version uint64
	state   recordState
}

// latestSender sends the newest value of each topic until it is acknowledged.
type latestSender struct {
	values []*latestValue
	// due holds exactly the values in stateDue, in the order in which they became due.
	due []*latestValue
	// version is shared by all topics, so that it also identifies a record.
	version uint64
	// topicCount excludes the Stream's own topics.
	topicCount int
}

func (s *latestSender) findTopic(topic string) int {
	return slices.IndexFunc(s.values, func(value *latestValue) bool { return value.topic == topic })
}

func (s *latestSender) findVersion(version uint64) int {
	return slices.IndexFunc(s.values, func(value *latestValue) bool { return value.version == version })
}

func (s *latestSender) setValue(message wire.Message) error {
	if s.findTopic(message.GetKey()) < 0 {
		if s.topicCount == MaxTopicCount {
			return fmt.Errorf("%w: topic %q exceeds the limit of %d", ErrTooManyTopics, message.Topic, MaxTopicCount)
		}
		s.topicCount++
	}
	s.replaceValue(message)
	return nil
}

func (s *latestSender) replaceValue(message wire.Message) {
	index := s.findTopic(message.GetKey())
	if index < 0 {
		index = len(s.values)
		s.values = append(s.values, &latestValue{topic: message.GetKey(), state: stateAcknowledged})
	}
	s.values[index].encoded = encodeMessage(message)
	s.assignVersion(s.values[index])
}

func (s *latestSender) removeValue(topic string) {
	if index := s.findTopic(topic); index >= 0 {
		s.setState(s.values[index], stateAcknowledged)
		s.values = slices.Delete(s.values, index, index+1)
	}
}

func (s *latestSender) assignVersion(value *latestValue) {
	s.version++
	value.version = s.version
	s.setState(value, stateDue)
}

func (s *latestSender) setState(value *latestValue, state recordState) {
	if state == stateDue && value.state != stateDue {
		s.due = append(s.due, value)
	} else if state != stateDue && value.state == stateDue {
		s.due = slices.DeleteFunc(s.due, func(candidate *latestValue) bool { return candidate == value })
	}
	value.state = state
}

func (s *latestSender) hasRecord() bool { return len(s.due) > 0 }

func (s *latestSender) takeRecord() Record {
	value := s.due[0]
	s.setState(value, stateInFlight)
	return Record{ID: getValueID(value.version), Bytes: encodeRecord(kindLatestValue, value.version, value.encoded), IsReceipt: value.topic == receiptTopic}
}

func (s *latestSender) acknowledgeValue(version uint64) {
	if index := s.findVersion(version); index >= 0 {
		s.setState(s.values[index], stateAcknowledged)
	}
}

func (s *latestSender) markValueLost(version uint64) {
	if index := s.findVersion(version); index >= 0 && s.values[index].state == stateInFlight {
		s.setState(s.values[index], stateDue)
	}
}

// repeatValues keeps the versions, so that a receiver that has a value ignores it.
func (s *latestSender) repeatValues() {
	for _, value := range s.values {
		if value.state == stateAcknowledged {
			s.setState(value, stateDue)
		}
	}
}

// resendValues assigns new versions, so that acknowledgements from the previous receiver are ignored.
func (s *latestSender) resendValues() {
	for _, value := range s.values {
		s.assignVersion(value)
	}
}
