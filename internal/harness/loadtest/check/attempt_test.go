package check_test

import (
	"slices"
	"testing"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/wire"
)

const (
	open      = wire.Outcome_OPEN
	recovered = wire.Outcome_RECOVERED
	timedOut  = wire.Outcome_TIMED_OUT
	wait      = wire.Step_WAIT
	rejoin    = wire.Step_REJOIN
)

// beginAttempt adds an applied request that opens epoch.
func beginAttempt(b *builder, at float64, instance int, epoch uint64, expected wire.Outcome, step wire.Step) {
	b.AddExchange(at, instance, historytest.NewBeginRequest(epoch-1, expected, step), wire.Result_APPLIED,
		historytest.NewGrant(epoch, step, open))
}

func completeWait(b *builder, at float64, epoch uint64) {
	b.AddExchange(at, expert, historytest.NewCompleteRequest(epoch), wire.Result_APPLIED,
		historytest.NewGrant(epoch, wait, recovered))
}

// recoverByWait opens epoch 2 at 10 s and recovers it at 13 s.
func recoverByWait(b *builder) {
	beginAttempt(b, 10, expert, 2, recovered, wait)
	b.SetFrameEpoch(12, 2)
	completeWait(b, 13, 2)
}

func pushGrant(b *builder, at float64, grant *wire.Grant) {
	b.AddReceived(at, field, &wire.ServerMessage{Update: &wire.Update{Grant: grant}})
}

// addQueuedRejoin adds a rejoin that is sent under epoch 2 at 11 s and opens epoch at 50 s.
func addQueuedRejoin(b *builder, epoch uint64) {
	b.AddRequest(11, field, historytest.NewBeginRequest(2, open, rejoin))
	pushGrant(b, 50, historytest.NewGrant(epoch, rejoin, open))
}

// replaceFieldInstance shows the expert a successor of the first field instance, whose ID is 0
// because it sends no hello.
func replaceFieldInstance(b *builder, at float64) {
	for id, instant := range []float64{0, at} {
		peer := &wire.Peer{Role: wire.Role_FIELD, Instance: &wire.Instance{Id: uint64(id)}, Generation: uint64(id + 1)}
		b.AddReceived(instant, expert, &wire.ServerMessage{Update: &wire.Update{Peers: []*wire.Peer{peer}}})
	}
}

// refuseAppliedRequest adds an INVALID reply, at 50.1 s, to the only request that explains epoch 2.
func refuseAppliedRequest(b *builder) {
	b.AddExchange(50, field, historytest.NewBeginRequest(1, recovered, wait), wire.Result_INVALID,
		historytest.NewGrant(2, wait, open))
}

// answerAfterOutage answers 101 requests under epoch 1 at 50 s. One of the first 100
// opened epoch 2, but only after the last had applied, so the search must backtrack.
func answerAfterOutage(b *builder) {
	addDelayedExchange := func(at float64, request *wire.Request, result wire.Result) {
		b.AddRequest(at, field, request)
		b.AddReceived(50, field, &wire.ServerMessage{
			Update: &wire.Update{Grant: historytest.NewGrant(2, wait, open)},
			Reply:  &wire.Reply{RequestId: request.Id, Result: result},
		})
	}
	for index := range 100 {
		addDelayedExchange(30+float64(index)/10, historytest.NewBeginRequest(1, recovered, wait), wire.Result_STALE)
	}
	addDelayedExchange(45, &wire.Request{Epoch: 1,
		Operation: &wire.Request_ChangeTransfers{ChangeTransfers: &wire.ChangeTransfers{}}}, wire.Result_APPLIED)
}

func TestLinearizability(t *testing.T) {
	runCases(t, 3, []historyCase{
		{"race with one winner", "", func(b *builder) {
			recoverByWait(b)
			b.AddExchange(10, field, historytest.NewBeginRequest(1, recovered, wait), wire.Result_STALE,
				historytest.NewGrant(2, wait, open))
		}},
		{"race with two winners", "not linearizable", func(b *builder) {
			recoverByWait(b)
			beginAttempt(b, 10, field, 2, recovered, wait)
		}},
		{"stale reply to the retransmission of an applied request", "", func(b *builder) {
			b.AddExchange(50, field, historytest.NewBeginRequest(1, recovered, wait), wire.Result_STALE,
				historytest.NewGrant(2, wait, open))
		}},
		{"invalid request that applied", "explains the grant {epoch 2", refuseAppliedRequest},
		{"invalid retransmission of a replaced instance", "", func(b *builder) {
			refuseAppliedRequest(b)
			replaceFieldInstance(b, 50.1)
		}},
		{"invalid request that applied before a replacement", "explains the grant {epoch 2", func(b *builder) {
			refuseAppliedRequest(b)
			replaceFieldInstance(b, 50.101)
		}},
		{"epoch that nobody received", "", func(b *builder) {
			b.AddRequest(50, field, historytest.NewBeginRequest(1, recovered, wait))
			b.AddExchange(51, expert, historytest.NewBeginRequest(1, recovered, rejoin), wire.Result_APPLIED,
				historytest.NewGrant(3, rejoin, open))
		}},
		{"epoch that nobody requested", "explains the grant {epoch 2", func(b *builder) {
			pushGrant(b, 50, historytest.NewGrant(2, wait, open))
		}},
		{"stale read", "explains the grant {epoch 2 wait open", func(b *builder) {
			recoverByWait(b)
			b.AddExchange(20, field, historytest.NewBeginRequest(1, recovered, wait), wire.Result_STALE,
				historytest.NewGrant(2, wait, open))
		}},
		{"delayed escalation of a recovered attempt", "begin path_restart", func(b *builder) {
			recoverByWait(b)
			beginAttempt(b, 50, field, 3, open, wire.Step_PATH_RESTART)
		}},
		{"write under an old epoch", "drop path 1", func(b *builder) {
			recoverByWait(b)
			b.AddExchange(20, field, &wire.Request{Epoch: 1,
				Operation: &wire.Request_DropPath{DropPath: &wire.DropPath{Path: 1}}}, wire.Result_APPLIED, nil)
		}},
		{"queued rejoin after further waits", "", func(b *builder) {
			beginAttempt(b, 10, expert, 2, recovered, wait)
			beginAttempt(b, 40, expert, 3, timedOut, wait)
			addQueuedRejoin(b, 4)
		}},
		{"queued rejoin after recovery", "not linearizable", func(b *builder) {
			recoverByWait(b)
			addQueuedRejoin(b, 3)
		}},
		{"final state lacks a committed epoch", "not linearizable", func(b *builder) {
			recoverByWait(b)
			b.Registry = &history.RegistryState{State: &wire.Update{Grant: historytest.NewGrant(1, rejoin, recovered)}}
		}},
		{"many replies at the end of an outage", "", answerAfterOutage},
		{"many replies before an illegal one", "not linearizable", func(b *builder) {
			answerAfterOutage(b)
			beginAttempt(b, 60, field, 2, recovered, wait)
		}},
		{"many unanswered requests before an illegal one", "not linearizable", func(b *builder) {
			beginAttempt(b, 2, expert, 2, recovered, wait)
			for epoch := uint64(3); epoch < 90; epoch++ {
				b.AddRequest(float64(epoch), field, historytest.NewBeginRequest(epoch-1, timedOut, wait))
				beginAttempt(b, float64(epoch), expert, epoch, timedOut, wait)
			}
			beginAttempt(b, 95, field, 89, timedOut, wait)
		}},
	})
}

func TestOutcomes(t *testing.T) {
	runCases(t, 3, []historyCase{
		{"two terminal states", "a terminal state changed", func(b *builder) {
			recoverByWait(b)
			pushGrant(b, 20, historytest.NewGrant(2, wait, timedOut))
		}},
		{"two steps under one epoch", "two grants have one version", func(b *builder) {
			recoverByWait(b)
			pushGrant(b, 11, historytest.NewGrant(2, rejoin, open))
		}},
		{"open for 59 s", "", func(b *builder) { beginAttempt(b, 41, expert, 2, recovered, wait) }},
		{"open for 61 s", "no terminal state", func(b *builder) { beginAttempt(b, 39, expert, 2, recovered, wait) }},
		{"lost session", "has lost the session", func(b *builder) { b.Registry = &history.RegistryState{} }},
		{"session deleted after its end", "", func(b *builder) {
			b.AddReceived(50, field, &wire.ServerMessage{Update: &wire.Update{EndReason: wire.Reason_OPERATOR_ENDED}})
			b.Registry = &history.RegistryState{}
		}},
		{"two open attempts", "two attempts are active", func(b *builder) {
			b.Registry = &history.RegistryState{
				Attempts: []history.Attempt{{Epoch: 2, Step: wait, Outcome: open}, {Epoch: 3, Step: wait, Outcome: open}},
			}
		}},
		{"registry history contradicts a grant", "in the registry's history", func(b *builder) {
			recoverByWait(b)
			b.Registry = &history.RegistryState{
				Attempts: []history.Attempt{{Epoch: 2, Step: wait, Outcome: wire.Outcome_FAILED}},
			}
		}},
	})
}

func TestSideEffects(t *testing.T) {
	restartWithPaths := func(pathIDs ...uint32) func(b *builder) {
		return func(b *builder) {
			grant := historytest.NewGrant(2, wire.Step_PATH_RESTART, open)
			grant.Paths = nil
			for _, id := range pathIDs {
				grant.Paths = append(grant.Paths, &wire.Path{Id: id, Kind: wire.PathKind_DIRECT, InUse: true})
			}
			b.AddExchange(50, field, historytest.NewBeginRequest(1, recovered, grant.Step), wire.Result_APPLIED, grant)
		}
	}
	runCases(t, 3, []historyCase{
		{"one new path", "", restartWithPaths(1, 2)},
		{"two new paths", "path 3 in use is an extra side effect", restartWithPaths(1, 2, 3)},
		{"revived path", "path 1 was revived", func(b *builder) {
			restartWithPaths(2)(b)
			beginAttempt(b, 60, field, 3, open, wait)
		}},
		{"path opened twice", "repeated a side effect", func(b *builder) {
			b.AddEvent(0, field, history.PathOpened, 1)
			b.AddEvent(5, field, history.PathOpened, 1)
		}},
		{"path opened without a grant", "no grant had listed", func(b *builder) {
			b.AddEvent(5, field, history.PathOpened, 2)
		}},
		{"ticket path of both peers", "", func(b *builder) {
			pushGrant(b, 4, historytest.NewGrant(1, rejoin, recovered))
			b.AddEvent(5, expert, history.PathOpened, wire.FirstTicketPathID)
			b.AddEvent(6, field, history.PathOpened, wire.FirstTicketPathID)
		}},
		{"ticket path without its expert", "no expert had opened", func(b *builder) {
			pushGrant(b, 4, historytest.NewGrant(1, rejoin, recovered))
			b.AddEvent(6, field, history.PathOpened, wire.FirstTicketPathID)
		}},
		{"ticket path of an instance that is not admitted", "before any grant", func(b *builder) {
			b.AddEvent(29.9, b.StartInstance(29.8, wire.Role_EXPERT), history.PathOpened, wire.FirstTicketPathID)
		}},
	})
}

func TestFencing(t *testing.T) {
	runCases(t, 3, []historyCase{
		{"old frame labelled with the new epoch", "before any video of that epoch arrived", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(-1, 13, expert, history.Flow{Epoch: 1, Kind: history.Frames})
			b.AddTraffic(13, 20, expert, history.Flow{Epoch: 2, Kind: history.Frames})
		}},
		{"old frame decoded", "decoded a frame under epoch 1", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(11, 20, expert, history.Flow{Sent: true, Epoch: 2, Kind: history.Heartbeats})
		}},
		{"old frame already in the decoder", "", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(-1, 11.88, expert, history.Flow{Epoch: 1, Kind: history.Frames})
			b.AddTraffic(11.89, 20, expert, history.Flow{Sent: true, Epoch: 2, Kind: history.Heartbeats})
			b.AddTraffic(11.9, 20, expert, history.Flow{Epoch: 2, Kind: history.Frames})
		}},
		{"old frame in the decoder during a suspension", "", func(b *builder) {
			decodeOldFrameLate(b)
			b.AddEvent(10.53, expert, history.Suspended, 0)
			b.AddEvent(11.85, expert, history.Resumed, 0)
		}},
		{"old frame as late without a suspension", "decoded a frame under epoch 1", decodeOldFrameLate},
		{"old frame queued behind the one in the decoder", "decoded a frame under epoch 1", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(-1, 11.88, expert, history.Flow{Epoch: 1, Kind: history.Frames})
			b.AddTraffic(11.89, 20, expert, history.Flow{Sent: true, Epoch: 2, Kind: history.Heartbeats})
			b.AddTraffic(11.9, 20, expert, history.Flow{Epoch: 2, Kind: history.Frames})
			firstNew := slices.IndexFunc(b.Decodes, func(frame history.DecodedFrame) bool { return frame.GetEpoch() == 2 })
			b.Decodes = slices.Insert(b.Decodes, firstNew, b.Decodes[firstNew-1])
		}},
		{"old frame arrives just after the new epoch", "decoded a frame under epoch 1", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(11.88, 20, expert, history.Flow{Sent: true, Epoch: 2, Kind: history.Heartbeats})
			b.AddTraffic(11.89, 11.89, expert, history.Flow{Epoch: 1, Kind: history.Frames})
		}},
		{"old frame decoded after a new one", "after it decoded a frame under epoch 2", func(b *builder) {
			recoverByWait(b)
			b.SetFrameEpoch(12.1, 1)
			b.SetFrameEpoch(12.2, 2)
		}},
		{"old frame only received", "", func(b *builder) {
			recoverByWait(b)
			b.AddTraffic(-1, 15, expert, history.Flow{Epoch: 1, Kind: history.Frames})
			b.AddTraffic(11.9, 20, expert, history.Flow{Epoch: 2, Kind: history.Frames})
		}},
		{"old sender keeps running", "sent feedback under epoch 1", func(b *builder) {
			b.AddTraffic(0, 15, field, history.Flow{Sent: true, Epoch: 1, Kind: history.Feedback})
			b.AddTraffic(11, 20, field, history.Flow{Sent: true, Epoch: 2, Kind: history.Frames})
		}},
		{"old chunk written", `accepted "write" under epoch 1`, func(b *builder) {
			b.AddOffer(5, 4)
			b.AddStoreOperation(12, expert, history.StoreOperation{Kind: history.ChunkWritten, Epoch: 2})
			b.AddStoreOperation(13, expert, history.StoreOperation{Kind: history.ChunkWritten, Epoch: 1})
		}},
	})
}

// decodeOldFrameLate makes the expert decode one frame of epoch 1 over a second after it adopted epoch 2.
func decodeOldFrameLate(b *builder) {
	recoverByWait(b)
	b.DropFrames(10.5, 11.85)
	b.AddTraffic(-1, 10.5, expert, history.Flow{Epoch: 1, Kind: history.Frames})
	b.AddTraffic(10.52, 20, expert, history.Flow{Sent: true, Epoch: 2, Kind: history.Heartbeats})
	b.AddTraffic(11.9, 20, expert, history.Flow{Epoch: 2, Kind: history.Frames})
}
