package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// payloadSize fills, with the headers of IPv6, UDP and TURN, the smallest packet that a call needs: 576 bytes.
const payloadSize = 524

// verificationRoundTripCount covers the challenge, the allocation, the channel and the payload, and two retransmissions.
const verificationRoundTripCount = 8

// untestedDetail describes a relay of an earlier release, or one at its limit of checks.
const untestedDetail = "the relay answers, but offers no test of a call"

var errDataDropped = errors.New("the relay answers, but a call's packets do not pass")

// relayLink carries the TURN messages of one socket or stream.
type relayLink struct {
	writeMessage func(message []byte)
	messages     <-chan []byte
	// roundTrip is that of a Binding request.
	roundTrip time.Duration
}

// messageQueueLength is the capacity of relayLink.messages.
const messageQueueLength = 16

// offerMessage drops message if the queue is full.
func offerMessage(messages chan<- []byte, message []byte) {
	select {
	case messages <- message:
	default:
	}
}

// verifyRelay tries what a call needs of a relay that answers: it allocates, and sends channel data to its own relayed
// address. A firewall may pass STUN and nothing else. It returns the Detail of a passed check.
func (c *checker) verifyRelay(ctx context.Context, link relayLink) (detail string, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.StepTimeout+verificationRoundTripCount*link.roundTrip)
	defer cancel()
	startedAt, retryInterval := time.Now(), requestInterval+2*link.roundTrip
	allocation := turnclient.New(0, turnclient.Config{
		Username: turnwire.CheckUsernamePrefix + rand.Text(), Password: turnwire.CheckPassword, RetryInterval: retryInterval,
		Write: func(message []byte) {
			// The other checks wait for these bytes, since a wait here would count toward the timeout.
			c.limiter.ReserveN(time.Now(), len(message))
			link.writeMessage(message)
		},
	})
	defer allocation.Close()
	expected := bytes.Repeat([]byte{0xff}, payloadSize)
	retries := time.Tick(retryInterval)
	for {
		allocation.Advance(time.Since(startedAt))
		if relayed := allocation.GetRelayedAddress(); allocation.IsBound(relayed) {
			allocation.Send(time.Since(startedAt), expected, relayed)
		} else if relayed.IsValid() {
			// The first payload for a peer binds its channel.
			allocation.Send(time.Since(startedAt), nil, relayed)
		}
		select {
		case <-ctx.Done():
			return "", errDataDropped
		case <-retries:
		case message := <-link.messages:
			payload, _, err := allocation.HandleMessage(time.Since(startedAt), message)
			if errors.Is(err, turnclient.ErrRefused) {
				return untestedDetail, nil
			}
			if bytes.Equal(payload, expected) {
				return "", nil
			}
		}
	}
}
