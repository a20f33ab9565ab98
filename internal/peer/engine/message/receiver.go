package message

import (
	"fmt"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// receiveWindow is the largest number of fragments in a full send buffer.
	receiveWindow  = MaxBufferedSize/maxBodySize + MaxBufferedCount
	maxEncodedSize = 1 + wire.MaxTopicSize + wire.MaxMessageSize
)

// receiver orders and reassembles the records of one sending instance.
type receiver struct {
	nextSequence uint64
	// early holds the fragments after nextSequence.
	early map[uint64]fragment
	// partial is the start of the message that nextSequence continues.
	partial []byte
	// versions holds the newest version of each latest-value topic.
	versions map[string]uint64
	// backpressure is the other peer's request to hold reliable messages.
	backpressure bool
	completed    []wire.Message
}

func (r *receiver) fragmentReceived(sequence uint64, received fragment) error {
	if sequence < r.nextSequence {
		return nil
	}
	if sequence-r.nextSequence >= receiveWindow {
		return fmt.Errorf("%w: message fragment %d, expected %d", wire.ErrMalformed, sequence, r.nextSequence)
	}
	if r.early == nil {
		r.early = map[uint64]fragment{}
	}
	r.early[sequence] = received
	var lastErr error
	for next, found := r.early[r.nextSequence]; found; next, found = r.early[r.nextSequence] {
		delete(r.early, r.nextSequence)
		r.nextSequence++
		if err := r.appendFragment(next); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

func (r *receiver) appendFragment(next fragment) error {
	// An oversized message stops growing here, and fails validation at its last fragment.
	if len(r.partial) <= maxEncodedSize {
		r.partial = append(r.partial, next.body...)
	}
	if next.kind != kindLastFragment {
		return nil
	}
	message, err := parseMessage(r.partial)
	r.partial = nil
	if err != nil {
		return err
	}
	return r.completeMessage(message)
}

func (r *receiver) valueReceived(version uint64, encoded []byte) error {
	message, err := parseMessage(encoded)
	if err != nil {
		return err
	}
	newestVersion, known := r.versions[message.Topic]
	if version <= newestVersion {
		return nil
	}
	// One entry beyond the limit is for backpressureTopic.
	if !known && len(r.versions) > MaxTopicCount {
		return fmt.Errorf("%w: more than %d latest-value topics", wire.ErrMalformed, MaxTopicCount)
	}
	if r.versions == nil {
		r.versions = map[string]uint64{}
	}
	r.versions[message.Topic] = version
	if message.Topic == backpressureTopic {
		r.backpressure = len(message.Payload) > 0
		return nil
	}
	message.LatestValue = true
	return r.completeMessage(message)
}

func (r *receiver) completeMessage(message wire.Message) error {
	if err := message.Validate(); err != nil {
		return err
	}
	r.completed = append(r.completed, message)
	return nil
}
