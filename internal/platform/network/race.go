package network

import (
	"context"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// attemptDelay separates the starts of competing attempts, as in RFC 8305.
const attemptDelay = 250 * time.Millisecond

type attempt[T any] func(ctx context.Context) (T, error)

// raceAttempts starts each of attempts, which must not be empty, attemptDelay after the previous one or
// as soon as one fails. It returns the first result and cancels the other attempts, whose results go to
// discard. If all fail, it returns the error of attempts[0].
func raceAttempts[T any](ctx context.Context, clock clock.Clock, attempts []attempt[T], discard func(T)) (T, error) {
	if len(attempts) == 1 {
		return attempts[0](ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	delay, endDelay := context.WithCancel(ctx)
	defer clock.AfterFunc(attemptDelay, endDelay).Stop()
	others := make(chan outcome, 1)
	go func() {
		<-delay.Done()
		result := outcome{err: ctx.Err()}
		if result.err == nil {
			result.value, result.err = raceAttempts(ctx, clock, attempts[1:], discard)
		}
		if result.err == nil {
			cancel()
		}
		others <- result
	}()
	value, err := attempts[0](ctx)
	if err == nil {
		cancel()
	}
	endDelay()
	if other := <-others; other.err == nil {
		if err != nil {
			return other.value, nil
		}
		discard(other.value)
	}
	return value, err
}
