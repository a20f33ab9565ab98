package message

import (
	"fmt"
	"maps"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// receiveWindow is the largest number of fragments in a full send buffer.
	receiveWindow  = MaxBufferedSize/maxBodySize + MaxBufferedCount
	maxEncodedSize = idSize + 2 + wire.MaxTopicSize + wire.MaxSenderSize + wire.MaxMessageSize
)

// receiver orders and reassembles the records of one sending instance.
type receiver struct {
	nextSequence uint64
	// early holds the fragments after nextSequence.
	early map[uint64]fragment
	// partial is the start of the message that nextSequence continues, from the fragment partialSequence.
	partial         []byte
	partialSequence uint64
	// unconsumed holds the first sequence number of each completed message that the application has not consumed.
	// earlierCount such messages of earlier sending instances precede them.
	unconsumed   []uint64
	earlierCount int
	isReceiptDue bool
	// versions holds the newest version of each latest-value topic.
	versions map[string]valueVersion
	// backpressure is the other peer's request to hold reliable messages.
	backpressure bool
	completed    []wire.Message
}

type valueVersion struct {
	number uint64
	// isExpired is true if the version dates from an earlier epoch, so that any other version is newer.
	isExpired bool
}

func (r *receiver) countUnconsumed() int { return r.earlierCount + len(r.unconsumed) }

func (r *receiver) markConsumed() {
	if r.earlierCount > 0 {
		r.earlierCount--
	} else if len(r.unconsumed) > 0 {
		r.unconsumed, r.isReceiptDue = r.unconsumed[1:], true
	}
}

func (r *receiver) takeReceipt() receipt {
	r.isReceiptDue = false
	if len(r.unconsumed) > 0 {
		return receipt{r.nextSequence, r.unconsumed[0]}
	}
	return receipt{r.nextSequence, r.partialSequence}
}

func (r *receiver) handleFragment(sequence uint64, received fragment) error {
	// A duplicate may mean that the last receipt is missing.
	r.isReceiptDue = r.isReceiptDue || sequence <= r.nextSequence
	if sequence == r.nextSequence && received.kind&resetFlag != 0 {
		clear(r.early)
	}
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
	if !next.kind.isLastFragment() {
		return nil
	}
	message, err := parseMessage(r.partial)
	if err == nil {
		err = r.completeMessage(message)
	}
	if err == nil {
		r.unconsumed = append(r.unconsumed, r.partialSequence)
	}
	r.partial, r.partialSequence = nil, r.nextSequence
	return err
}

func (r *receiver) expireVersions() {
	for topic, version := range r.versions {
		r.versions[topic] = valueVersion{version.number, true}
	}
}

func (r *receiver) handleValue(version uint64, message wire.Message) error {
	newest, known := r.versions[message.GetKey()]
	if version == newest.number || version < newest.number && !newest.isExpired {
		if known {
			r.versions[message.GetKey()] = valueVersion{number: newest.number}
		}
		return nil
	}
	// One entry beyond the limit is for backpressureTopic.
	if !known && len(r.versions) > MaxTopicCount {
		maps.DeleteFunc(r.versions, func(_ string, other valueVersion) bool { return other.isExpired })
		return fmt.Errorf("%w: more than %d latest-value topics", wire.ErrMalformed, MaxTopicCount)
	}
	if r.versions == nil {
		r.versions = map[string]valueVersion{}
	}
	r.versions[message.GetKey()] = valueVersion{number: version}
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
