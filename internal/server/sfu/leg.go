package sfu

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/message"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu/forwarding"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

const (
	// maxVideoBitrate bounds the plans of a viewer's leg. It exceeds what any publisher sends.
	maxVideoBitrate = 50_000_000
	// rosterInterval spaces the lists of participants to one device.
	rosterInterval = 200 * time.Millisecond
)

// leg is the SFU's end of one participant's session. The call's mutex protects its fields, except token.
type leg struct {
	call        *call
	participant *registry.CallParticipant
	token       atomic.Pointer[string]
	session     Session
	// state is as of the newest synchronization.
	state engine.LegState

	viewer   forwarding.Viewer
	speaker  forwarding.Speaker
	listener forwarding.Listener
	messages forwarding.MessageQueue

	deliveries      deliveryState
	recordingStatus sentStatus
	// hasUploads is true while uploadMemory counts the leg.
	hasUploads bool
	// roster was sent at rosterSentAt, to the instance rosterInstance.
	roster         []roster.Participant
	rosterSentAt   time.Duration
	rosterInstance uint64
}

func (l *leg) connect() (err error) {
	server := l.call.server
	l.deliveries, l.recordingStatus = deliveryState{}, sentStatus{}
	files := l.buildStore()
	l.session, err = l.call.driver.StartLeg(native.Config{
		IsSFU: true, URLs: server.listNodeURLs(), Store: files, OpenSource: l.openDelivery,
		Token:             func(context.Context) (string, error) { return *l.token.Load(), nil },
		FetchURLs:         func(context.Context) ([]string, error) { return server.listNodeURLs(), nil },
		UnattendedChoices: new(intent.MediaChoices),
		// The publisher has already withheld what its camera took during a pause.
		Video:   engine.VideoConfig{MaxBitrate: maxVideoBitrate, CameraLatency: time.Nanosecond},
		Decoder: l, ThumbnailDecoder: l,
		Events: native.Events{
			AudioReceived:   func(packet wire.AudioPacket) { l.call.forwardAudio(l, packet) },
			MessageReceived: func(received wire.Message) { l.call.forwardMessage(l, received) },
			SettingsChanged: func(engine.Settings) { l.call.synchronize() },

			TransferProgressed: func(progress transfer.Progress) { l.call.files.handleProgress(l, progress) },
		},
		Logger: l.call.logger.With("participant", l.participant.Id),
	}, func(status engine.Status, hasEnded bool) { l.call.handleLegStop(l, status, hasEnded) })
	if uploads, hasStorage := files.incomingFiles.(*catalog.Uploads); hasStorage && err == nil {
		l.call.files.observeUploads(l.session, uploads)
	}
	return err
}

// Decode implements native.Decoder.
func (l *leg) Decode(frame wire.Frame) error {
	l.call.forwardFrame(l, frame)
	return nil
}

// Reset implements native.Decoder. The next frame is a keyframe, which replaces those that wait.
func (*leg) Reset() {}

func (l *leg) isActiveLocked() bool {
	return l.state.Instance != 0 && l.state.IsConnected && l.state.Use == wire.LegUse_LEG_USE_ACTIVE
}

func (l *leg) describeLocked() forwarding.Member {
	return forwarding.Member{
		ID: l.participant.Id, Role: l.participant.Role, Speaker: uint8(l.participant.Speaker),
		LegState: l.state, HasMainEncoding: l.viewer.HasMainEncoding(&l.call.source),
	}
}

func (l *leg) sendFramesLocked() {
	member := l.describeLocked()
	if !member.IsViewing() && !l.call.tracks.HasViewer(member.ID) {
		return
	}
	isViewing, hasSent := member.IsViewing(), false
	l.session.ReadLeg(func(now time.Duration, link *engine.Leg) {
		hasSent = isViewing && l.viewer.Advance(now, &l.call.source, link, link.GetTracks().GetCamera().DivideEstimate(now, l.state.Estimate))
		hasSent = l.call.tracks.SendFrames(now, l.participant.Id, link, l.state.Estimate) || hasSent
	})
	// Most calls find nothing to send, and an engine's Advance costs more than the search.
	if hasSent {
		l.session.UpdateLeg(func(time.Duration, *engine.Leg) {})
	}
}

// sendRosterLocked sets IsSelf in participants, and sends them unless the device has them. Nothing queues up for a device that is offline.
func (l *leg) sendRosterLocked(now time.Duration, participants []roster.Participant) {
	if !l.state.Features.Has(wire.FeatureGroupCalls) || !l.state.IsConnected {
		return
	}
	for index := range participants {
		participants[index].IsSelf = participants[index].ID == l.participant.Id
	}
	isDue := l.rosterInstance != l.state.Instance || now-l.rosterSentAt >= rosterInterval && !slices.Equal(participants, l.roster)
	if isDue && l.session.SendMessage(wire.Message{Topic: roster.Topic, Payload: roster.Encode(participants)}) == nil {
		l.roster, l.rosterSentAt, l.rosterInstance = slices.Clone(participants), now, l.state.Instance
	}
}

// sendMessagesLocked waits until the device's features are known, and until it has a list of participants.
func (l *leg) sendMessagesLocked() {
	namesSenders := l.state.Features.Has(wire.FeatureGroupCalls)
	if l.state.Instance == 0 || namesSenders && l.rosterInstance != l.state.Instance {
		return
	}
	l.messages.SendMessages(func(next wire.Message) bool {
		if !namesSenders {
			next = forwarding.ConvertForLegacyDevice(next, l.call.record.FindParticipant(next.Sender).GetName())
		}
		err := l.session.SendMessage(next)
		if errors.Is(err, message.ErrTooManyTopics) {
			l.call.server.droppedMessageCount.Add(1)
			return true
		}
		return err == nil
	})
}
