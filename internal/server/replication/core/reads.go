package core

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// readOverlapDelay is the age of the newest ReadIndex round at which the next one starts beside it. A read
	// that waited for a slow round would take twice as long, and the leases that it confirms would lapse.
	readOverlapDelay = 250 * time.Millisecond
	// maxReadRoundCount bounds the rounds in progress, per shard.
	maxReadRoundCount = 16
)

// readQueue holds the reads of one leadership. A read joins no round that started before it arrived.
type readQueue struct {
	queued []func(error)
	// rounds are in progress, oldest first.
	rounds     []readRound
	roundCount uint64
	// startedAt is the driver's clock at the start of the newest round.
	startedAt time.Duration
}

type readRound struct {
	number uint64
	reads  []func(error)
	// index is the confirmed commit index, or zero before confirmation.
	index uint64
}

func (q *readQueue) isRoundDue(clock time.Duration) bool {
	return len(q.queued) > 0 &&
		(len(q.rounds) == 0 || len(q.rounds) < maxReadRoundCount && clock-q.startedAt >= readOverlapDelay)
}

// startRound returns the context for [raft.RawNode.ReadIndex].
func (q *readQueue) startRound(clock time.Duration) []byte {
	q.roundCount++
	q.rounds, q.queued, q.startedAt = append(q.rounds, readRound{number: q.roundCount, reads: q.queued}), nil, clock
	return binary.BigEndian.AppendUint64(nil, q.roundCount)
}

// completeReads ends the confirmed rounds whose index is at most appliedIndex.
func (q *readQueue) completeReads(confirmed []raft.ReadState, appliedIndex uint64) {
	for _, state := range confirmed {
		for index := range q.rounds {
			if q.rounds[index].number == binary.BigEndian.Uint64(state.RequestCtx) {
				q.rounds[index].index = state.Index
			}
		}
	}
	for len(q.rounds) > 0 && q.rounds[0].index != 0 && q.rounds[0].index <= appliedIndex {
		reads := q.rounds[0].reads
		q.rounds[0], q.rounds = readRound{}, q.rounds[1:]
		finishReads(reads, nil)
	}
}

func (q *readQueue) failReads(err error) {
	for _, round := range q.rounds {
		finishReads(round.reads, err)
	}
	finishReads(q.queued, err)
}

func finishReads(reads []func(error), err error) {
	for _, done := range reads {
		done(err)
	}
}
