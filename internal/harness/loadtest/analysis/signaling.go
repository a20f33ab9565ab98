package analysis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Message is a decoded signaling message. Exactly one of Sent and Received is set.
type Message struct {
	history.Stamp
	Socket   int
	Sent     *wire.ClientMessage
	Received *wire.ServerMessage
}

// Update is registry state that a peer received at At. The final state has At clock.Never.
type Update struct {
	At time.Duration
	*wire.Update
}

// Attempt is what is known of one epoch. Its instants are clock.Never if only the
// final registry state shows the fact.
type Attempt struct {
	history.Attempt
	Reason wire.Reason
	// SeenAt is when a peer first received this epoch or a later one.
	SeenAt time.Duration
	// EndSeenAt is when a peer first received the terminal outcome.
	EndSeenAt time.Duration
}

func (s *Session) decodeSignaling() error {
	s.Signaling = make([]Message, len(s.Messages))
	for index, recorded := range s.Messages {
		message := Message{Stamp: recorded.Stamp, Socket: recorded.Socket}
		var err error
		if recorded.Sent {
			message.Sent = new(wire.ClientMessage)
			err = message.Sent.UnmarshalVT(recorded.Encoded)
		} else {
			message.Received = new(wire.ServerMessage)
			err = message.Received.UnmarshalVT(recorded.Encoded)
		}
		if err != nil {
			return fmt.Errorf("the signaling message at %v is malformed: %w", recorded.At, err)
		}
		s.Signaling[index] = message
		if update := message.Received.GetUpdate(); update != nil {
			s.Updates = append(s.Updates, Update{message.At, update})
		}
	}
	if s.Registry != nil && s.Registry.State != nil {
		s.Updates = append(s.Updates, Update{clock.Never, s.Registry.State})
	}
	return nil
}

// deriveAttempts keeps the first step and the first terminal outcome seen for each
// epoch. Package check reports any later contradiction.
func (s *Session) deriveAttempts() {
	attempts := map[wire.Epoch]*Attempt{}
	observeAttempt := func(instant time.Duration, observed history.Attempt, reason wire.Reason) {
		if attempts[observed.Epoch] == nil {
			attempts[observed.Epoch] = &Attempt{observed, reason, instant, clock.Never}
			attempts[observed.Epoch].Outcome = wire.Outcome_OPEN
		}
		if attempt := attempts[observed.Epoch]; attempt.Outcome == wire.Outcome_OPEN &&
			observed.Outcome != wire.Outcome_OPEN {
			attempt.Outcome, attempt.EndSeenAt = observed.Outcome, instant
		}
	}
	for _, update := range s.Updates {
		if grant := update.Grant; grant.GetEpoch() > 0 {
			observeAttempt(update.At, history.Attempt{Epoch: wire.Epoch(grant.Epoch), Step: grant.Step, Outcome: grant.Outcome},
				grant.Reason)
		}
	}
	if s.Registry != nil {
		for _, attempt := range s.Registry.Attempts {
			observeAttempt(clock.Never, attempt, wire.Reason_NO_REASON)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(attempts)) {
		s.Attempts = append(s.Attempts, *attempts[epoch])
	}
	for index := len(s.Attempts) - 2; index >= 0; index-- {
		s.Attempts[index].SeenAt = min(s.Attempts[index].SeenAt, s.Attempts[index+1].SeenAt)
	}
}
