package wire

// Limits of application messages, in bytes.
const (
	MaxMessageSize = 16 << 10
	// MaxLatestValueSize and MaxTopicSize fit one datagram under an MTU of 576 bytes.
	MaxLatestValueSize = 256
	MaxTopicSize       = 64
)

// Message is an application's message to the other peer.
type Message struct {
	Topic   string
	Payload []byte
	// LatestValue lets a newer message of the same topic replace this one. Other messages are reliable and ordered.
	LatestValue bool
}
