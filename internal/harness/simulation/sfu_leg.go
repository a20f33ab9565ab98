package simulation

import (
	"context"
	"io"
	"time"

	"github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// legInstance is the SFU's end of one leg. It calls the SFU as package native does, and implements sfu.Session.
type legInstance struct {
	*instance
	config  native.Config
	leg     *engine.Leg
	stopped func(status engine.Status, hasEnded bool)
}

// StartLeg implements sfu.Driver.
func (p *sfuProcess) StartLeg(config native.Config, stopped func(engine.Status, bool)) (sfu.Session, error) {
	sim := p.simulator
	legToken, err := config.Token(context.Background())
	checkError(err)
	claims, err := token.ParseUnverified(legToken)
	checkError(err)
	s := sim.findLeg(claims.SessionID)
	end := s.getSFUEnd()
	l := &legInstance{instance: newInstance(end), config: config, stopped: stopped}
	l.clockOffset, end.instances, p.instances = p.clockOffset, append(end.instances, l.instance), append(p.instances, l.instance)
	listDurable := func(id wire.TransferID) wire.Ranges { return sim.bucket.listDurableChunks(s.call.id, id) }
	l.stored, err = l.record.TapStore(config.Store, listDurable).OpenSession(s.id, end.role)
	checkError(err)
	l.executor = transferio.NewExecutor(l.stored, func(id wire.TransferID) (io.ReaderAt, error) { return config.OpenSource(id.String()) })
	storeID, startCount := l.stored.GetIdentity()
	l.engine, err = call.New(l.getTime(), engine.Config{
		Role: end.role, NodeURLs: config.URLs, Token: legToken, UnattendedChoices: config.UnattendedChoices, Video: config.Video,
		Instance:   &wire.Instance{Id: sim.Random.Uint64() | 1, StoreId: storeID, StartCount: startCount, RendezvousSecret: []byte(l.name)},
		Rendezvous: l.instance, ClockOriginMs: sim.getWallTime().Add(-l.getTime()).UnixMilli(),
	}, legOutput{l.instance, l})
	checkError(err)
	l.engine.AnnounceFeatures(wire.FeatureThumbnail)
	l.leg = engine.NewLeg(l.engine.Engine)
	l.scheduleEvent(0, func(time.Duration) {})
	return l, nil
}

func (l *legInstance) ReadLeg(read func(time.Duration, *engine.Leg)) { read(l.getTime(), l.leg) }

func (l *legInstance) UpdateLeg(update func(time.Duration, *engine.Leg)) {
	update(l.getTime(), l.leg)
	l.advanceEngine()
}

func (l *legInstance) SendMessage(message wire.Message) (err error) {
	l.UpdateLeg(func(now time.Duration, _ *engine.Leg) { err = l.engine.SendMessage(now, message) })
	return err
}

func (l *legInstance) BeginClose() { l.scheduleEvent(0, l.engine.Close) }

// legOutput is the engine.Output of a legInstance. Each callback of the SFU is a task of its own.
type legOutput struct {
	*instance
	owner *legInstance
}

func (o legOutput) DecodeFrame(id wire.PathID, frame wire.Frame) {
	o.scheduleEvent(0, func(now time.Duration) {
		checkError(o.owner.config.Decoder.Decode(frame))
		o.engine.HandleDecodedFrame(now, id, frame.FrameHeader)
	})
}

func (o legOutput) PlayAudio(packet wire.AudioPacket) {
	o.scheduleTask(0, func() { o.owner.config.Events.AudioReceived(packet) })
}

func (o legOutput) DeliverMessage(message wire.Message) {
	o.scheduleEvent(0, func(time.Duration) {
		if o.owner.config.Events.MessageReceived(message); !message.LatestValue {
			o.engine.MarkMessageConsumed()
		}
	})
}

func (o legOutput) SettingsChanged(settings engine.Settings) {
	o.logf("settings: local %s, remote %s", formatIntent(settings.Local), formatIntent(settings.Remote))
	o.scheduleTask(0, func() { o.owner.config.Events.SettingsChanged(settings) })
}

func (o legOutput) FetchToken() {
	o.scheduleEvent(0, func(time.Duration) {
		renewed, err := o.owner.config.Token(context.Background())
		checkError(err)
		o.engine.SetToken(renewed)
	})
}

func (o legOutput) EngineStopped() {
	o.instance.EngineStopped()
	o.scheduleTask(0, func() {
		if o.engine.HasSessionEnded() {
			_ = o.stored.MarkEnded() // As in package native, a failure only leaves garbage.
		}
		o.owner.stopped(o.status, o.engine.HasSessionEnded())
	})
}

func (o legOutput) TransferProgressed(progress transfer.Progress) {
	o.instance.TransferProgressed(progress)
	o.scheduleTask(0, func() { o.owner.config.Events.TransferProgressed(progress) })
}

func (legOutput) SaveState([]byte) {}
