package client

import "github.com/galewright/galewright/internal/wire"

// Message is the application's message to the other peer. In a group call it goes to every other participant.
type Message struct {
	// Topic is UTF-8 of at most 64 bytes.
	Topic string
	// Payload has at most 16 KiB, or 256 bytes with LatestValue.
	Payload []byte
	// LatestValue lets a newer message of the same topic replace this one, which suits a
	// pointer. Other messages are reliable: they arrive once and in order, across every recovery.
	LatestValue bool
	// Sender is the Participant.ID of a received message in a group call, and otherwise "". SendMessage ignores it.
	Sender string
}

// SendMessage queues a copy of message, online or not, and returns at once.
//
// Messages are not stored, so those that have not arrived are lost when this instance stops.
// If the other peer restarts, its new instance receives the last value of every topic, and every
// reliable message for which the previous instance's callback is not known to have returned.
func (s *Session) SendMessage(message Message) error {
	return s.driver.SendMessage(wire.Message{Topic: message.Topic, Payload: message.Payload, LatestValue: message.LatestValue})
}

func exportMessage(message wire.Message) Message {
	return Message{Topic: message.Topic, Payload: message.Payload, LatestValue: message.LatestValue, Sender: message.Sender}
}
