package check_test

import (
	"testing"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

func muteField(b *builder, expertLearnsAt float64) {
	b.AddAction(10, field, scenario.Mute, 0)
	b.AddSettings(10, field, history.Settings{LocalMuted: true})
	b.AddSettings(expertLearnsAt, expert, history.Settings{RemoteMuted: true})
}

func sendFromField(b *builder, kind history.TrafficKind, start, end float64) {
	flow := history.Flow{Sent: true, Epoch: 1, Kind: kind}
	if kind == history.Segments {
		flow.Transfer = historytest.Transfer
	}
	b.AddTraffic(start, end, field, flow)
}

func TestSettings(t *testing.T) {
	runCases(t, 7, []historyCase{
		{"other peer bound after 30 s", "", func(b *builder) { muteField(b, 40) }},
		{"other peer bound late", "expert#1 does not show the mute", func(b *builder) { muteField(b, 41) }},
		{"other peer has left", "", func(b *builder) {
			b.AddAction(9, expert, scenario.Leave, 0)
			b.AddStatus(9, expert, wire.Status_ENDED, 1)
			muteField(b, 99)
			b.AddStatus(11, field, wire.Status_ENDED, 1)
		}},
		{"disconnected time does not count", "", func(b *builder) {
			muteField(b, 60)
			b.SetConnections([2]float64{0, 20}, [2]float64{40, 100})
		}},
		{"reversed by a restart", "field#2 does not show the mute", func(b *builder) {
			muteField(b, 11)
			b.AddSettings(20, b.StartInstance(20, wire.Role_FIELD), history.Settings{})
		}},
		{"lost in a restart after a storage error", "", func(b *builder) {
			muteField(b, 11)
			b.Actions[0].Unstored = true
			b.AddSettings(20, b.StartInstance(20, wire.Role_FIELD), history.Settings{})
		}},
		{"old choice restored", "has not chosen", func(b *builder) {
			pauseVideo(b, 10, 10.1)
			b.AddSettings(20, field, history.Settings{LocalVideoPaused: true})
		}},
		{"imposed mute on another device", "", func(b *builder) {
			for _, storeID := range []string{"tablet", "phone"} {
				b.AddSent(0, field, &wire.ClientMessage{Hello: &wire.Hello{Instance: &wire.Instance{StoreId: storeID}}})
			}
			b.AddSettings(20, field, history.Settings{LocalMuted: true, IsMuteImposed: true})
		}},
		{"imposed mute on the only store", "by itself on an intact store", func(b *builder) {
			b.AddSettings(20, field, history.Settings{LocalMuted: true, IsMuteImposed: true})
		}},
		{"word before a mute", "", func(b *builder) {
			muteField(b, 11)
			b.HeardWords = []history.Word{{int32(wire.Role_FIELD), 9900, 10_500}}
		}},
		{"word during a mute", "heard although muted", func(b *builder) {
			muteField(b, 11)
			b.HeardWords = []history.Word{{int32(wire.Role_FIELD), 10_200, 10_500}}
		}},
		{"frames around a pause", "", func(b *builder) {
			pauseVideo(b, 50, 50.1)
			sendFromField(b, history.Frames, 0, 5)
			sendFromField(b, history.Frames, 50, 100)
		}},
		{"one frame during a pause", "sends frames", func(b *builder) {
			pauseVideo(b, 50, 50.1)
			sendFromField(b, history.Frames, 20, 20)
		}},
		{"restarted peer sends before it learns of a pause", "field#2 sends frames", func(b *builder) {
			b.AddAction(5, expert, scenario.PauseVideo, 0)
			b.AddSettings(5, expert, history.Settings{LocalVideoPaused: true})
			b.AddSettings(6, field, history.Settings{RemoteVideoPaused: true})
			b.AddTraffic(51, 52, b.StartInstance(50, wire.Role_FIELD), history.Flow{Sent: true, Epoch: 1, Kind: history.Frames})
		}},
		{"other peer outlasts a leave", "expert#1 is HEALTHY although a user has left", func(b *builder) {
			b.AddAction(10, field, scenario.Leave, 0)
			b.AddStatus(10, field, wire.Status_ENDED, 1)
		}},
	})
}

func TestTransferChoices(t *testing.T) {
	pauseAtReceiver := func(b *builder) {
		b.AddOffer(5, 4)
		b.AddAction(10, expert, scenario.PauseTransfer, historytest.Transfer)
		b.AddProgress(11, field, history.Progress{Paused: true})
		sendFromField(b, history.Segments, 5, 11)
	}
	runCases(t, 7, []historyCase{
		{"pause holds", "", pauseAtReceiver},
		{"data during a pause", "sends segments", func(b *builder) {
			pauseAtReceiver(b)
			sendFromField(b, history.Segments, 50, 51)
		}},
		{"data from the receiver during a pause", "sends segments", func(b *builder) {
			pauseAtReceiver(b)
			b.AddTraffic(50, 51, expert, history.Flow{Sent: true, Epoch: 1, Kind: history.Segments, Transfer: historytest.Transfer})
		}},
		{"pause not shown", "running although a user has paused it", func(b *builder) {
			pauseAtReceiver(b)
			b.AddProgress(50, field, history.Progress{})
		}},
		{"resume ignored", "no user has paused it", func(b *builder) {
			pauseAtReceiver(b)
			b.AddAction(20, expert, scenario.ResumeTransfer, historytest.Transfer)
		}},
		{"data after the sender cancels", "sends segments", func(b *builder) {
			b.AddOffer(5, 4)
			b.AddAction(10, field, scenario.CancelTransfer, historytest.Transfer)
			b.AddProgress(11, field, history.Progress{State: wire.TransferState_TRANSFER_CANCELLED})
			sendFromField(b, history.Segments, 20, 21)
		}},
		{"cancellation ignored", "has cancelled it", func(b *builder) {
			b.AddOffer(5, 4)
			b.AddAction(10, expert, scenario.CancelTransfer, historytest.Transfer)
		}},
	})
}
