package check_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// pauseVideo lets the field user pause from 5 s until end, with correct reports.
func pauseVideo(b *builder, end, expertLearnsAt float64) {
	b.AddAction(5, field, scenario.PauseVideo, 0)
	b.AddSettings(5, field, history.Settings{LocalVideoPaused: true})
	b.AddSettings(5.1, expert, history.Settings{RemoteVideoPaused: true})
	b.AddAction(end, field, scenario.ResumeVideo, 0)
	b.AddSettings(end, field, history.Settings{})
	b.AddSettings(expertLearnsAt, expert, history.Settings{})
}

func TestRecoveryEvidence(t *testing.T) {
	recoverOnHeartbeats := func(b *builder, epoch wire.Epoch) {
		beginAttempt(b, 10, expert, 2, recovered, wait)
		b.AddTraffic(11, 20, expert, history.Flow{Epoch: epoch, Kind: history.Heartbeats})
		completeWait(b, 13, 2)
	}
	runCases(t, 4, []historyCase{
		{"frame before recovery", "", recoverByWait},
		{"frame after recovery", "no fresh frame was decoded", func(b *builder) {
			beginAttempt(b, 10, expert, 2, recovered, wait)
			completeWait(b, 13, 2)
			b.SetFrameEpoch(14, 2)
		}},
		{"frame under the previous epoch", "epoch 3", func(b *builder) {
			recoverByWait(b)
			beginAttempt(b, 20, expert, 3, recovered, wait)
			completeWait(b, 23, 3)
		}},
		{"heartbeat with a frozen picture", "no fresh frame was decoded", func(b *builder) { recoverOnHeartbeats(b, 2) }},
		{"heartbeat with video paused", "", func(b *builder) {
			pauseVideo(b, 50, 50.1)
			recoverOnHeartbeats(b, 2)
		}},
		{"old heartbeat with video paused", "no fresh frame or acknowledgement", func(b *builder) {
			pauseVideo(b, 50, 50.1)
			recoverOnHeartbeats(b, 1)
		}},
		{"healthy on the grant alone", "healthy again under epoch 2", func(b *builder) {
			recoverByWait(b)
			b.AddStatus(10, field, wire.Status_RECOVERING, 1)
			b.AddStatus(11, field, wire.Status_HEALTHY, 2)
		}},
	})
}

func TestStallStatuses(t *testing.T) {
	// freezeVideo stops frames from 10 s to 40 s. Each array has the times of recovering and degraded.
	freezeVideo := func(b *builder, fieldTimes, expertTimes [2]float64) {
		b.DropFrames(10, 40)
		for instance, times := range [][2]float64{field: fieldTimes, expert: expertTimes} {
			b.AddStatus(times[0], instance, wire.Status_RECOVERING, 1)
			b.AddStatus(times[1], instance, wire.Status_DEGRADED, 1)
		}
	}
	onTime := [2]float64{12, 25}
	// openSecondExpert starts a second instance at 10 s, while the first decodes one more frame at 11.5 s.
	openSecondExpert := func(frameAge time.Duration, fieldRecoveringAt float64) func(*builder) {
		return func(b *builder) {
			const decodedAt = 11500 * time.Millisecond
			freezeVideo(b, [2]float64{fieldRecoveringAt, 25}, onTime)
			b.AddStatus(25, b.StartInstance(10, wire.Role_EXPERT), wire.Status_DEGRADED, 1)
			b.UnmeasuredDecodes = append(b.UnmeasuredDecodes, history.NewDecodedFrame(decodedAt-frameAge, decodedAt, 0, 1))
		}
	}
	runCases(t, 5, []historyCase{
		{"older expert still decodes", "", openSecondExpert(0, 13.6)},
		{"older expert has stopped decoding", "field#1 is healthy", openSecondExpert(0, 13.61)},
		{"older expert decodes a stale frame", "field#1 is healthy", openSecondExpert(2*time.Second, 13.6)},
		{"at the deadlines", "", func(b *builder) { freezeVideo(b, [2]float64{12.1, 25.1}, onTime) }},
		{"gap of 2 s", "", func(b *builder) { b.DropFrames(10, 12) }},
		{"expert recovering late", "expert#1 is healthy", func(b *builder) { freezeVideo(b, onTime, [2]float64{12.01, 25}) }},
		{"field recovering late", "field#1 is healthy", func(b *builder) { freezeVideo(b, [2]float64{12.11, 25}, onTime) }},
		{"expert degraded late", "expert#1 is not degraded", func(b *builder) {
			freezeVideo(b, onTime, [2]float64{12, 25.01})
		}},
		{"degraded ends early", "field#1 is not degraded", func(b *builder) {
			freezeVideo(b, onTime, onTime)
			b.AddStatus(30, field, wire.Status_RECOVERING, 1)
		}},
		{"suspension restarts the deadlines", "", func(b *builder) {
			freezeVideo(b, onTime, [2]float64{22, 35})
			b.AddEvent(11, expert, history.Suspended, 0)
			b.AddEvent(20, expert, history.Resumed, 0)
		}},
		{"restarted peer stays connecting", "field#2 is not degraded", func(b *builder) {
			freezeVideo(b, onTime, onTime)
			b.StartInstance(20, wire.Role_FIELD)
		}},
		{"paused video", "", func(b *builder) {
			pauseVideo(b, 40, 40.1)
			b.DropFrames(5, 41)
		}},
		{"deadlines start when a peer learns of a resume", "", func(b *builder) {
			pauseVideo(b, 10, 20)
			freezeVideo(b, onTime, [2]float64{22, 35})
		}},
	})
}
