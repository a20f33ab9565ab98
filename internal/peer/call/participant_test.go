package call_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	frameInterval  = time.Second / 15
	encodingTime   = 10 * time.Millisecond
	speechInterval = 60 * time.Millisecond
	chatInterval   = 130 * time.Millisecond
	// forwardedGOPLength is the number of frames from one keyframe to the next, of a camera that encodes by itself.
	forwardedGOPLength = 30
)

// participant is a device whose user talks and chats all the time. Each payload has its time on the cluster's clock.
type participant struct {
	// displayed has the capture time of each camera frame that an SDK would show, including the repeated ones.
	displayed []time.Duration
	*peer
	id string
	// isForwarding makes the technician's camera encode by itself.
	isForwarding bool
	// pictures and speech are what the user has seen and heard.
	pictures, speech []sample
	// sentCount is the number of the user's chat messages, and chat has the numbers of each sender's.
	sentCount uint64
	chat      map[string][]uint64
	statuses  []statusChange
	isStopped bool
	// unnamedCount counts the chat messages whose sender the newest roster lacked.
	roster       string
	unnamedCount int
	// references holds the capture time of the newest frame that was encoded or decoded, and trackShownAt when another track than the camera last had a picture.
	references   map[wire.StreamID]time.Duration
	trackShownAt time.Duration
	// buffer is nil unless the test records the call.
	buffer *bufferDisk
}

type sample struct {
	capturedAt, receivedAt time.Duration
	speaker                uint8
}

type statusChange struct {
	at time.Duration
	engine.Status
}

func encodeNumbers[Number ~int64 | ~uint64](numbers ...Number) (payload []byte) {
	for _, number := range numbers {
		payload = binary.BigEndian.AppendUint64(payload, uint64(number))
	}
	return payload
}

func decodeTime(payload []byte) time.Duration { return time.Duration(binary.BigEndian.Uint64(payload)) }

// join adds the participant id unless the call has them, and starts a device with a new store.
func (c *cluster) join(id string, access link) *participant {
	return c.joinWithRelease(id, access, true)
}

func (c *cluster) joinWithRelease(id string, access link, switchesLegs bool) *participant {
	return c.startDevice(id, c.newHost(access), &wire.Instance{StoreId: fmt.Sprint(c.Random.Uint64()), StartCount: 1, SwitchesLegs: switchesLegs}, nil)
}

// reloadDevice kills p, and starts the next instance on its store.
func (p *participant) reloadDevice() *participant {
	p.isKilled = true
	instance := &wire.Instance{StoreId: p.instance.StoreId, StartCount: p.instance.StartCount + 1, SwitchesLegs: true}
	return p.cluster.startDevice(p.id, p.cluster.newHost(p.link), instance, p.savedState)
}

func (c *cluster) startDevice(id string, machine host, instance *wire.Instance, state []byte) *participant {
	record := newParticipant(id)
	c.changeCall(&registry.CallChange{AddParticipant: record})
	issued, err := c.IssueLegToken(context.Background(), id, record.Role)
	require.NoError(c.t, err)
	var clockOriginMs int64
	if c.bucket != nil {
		clockOriginMs = c.getUnixTimeMs() - machine.Now().Milliseconds()
	}
	p := &participant{id: id, chat: map[string][]uint64{}, references: map[wire.StreamID]time.Duration{}, peer: machine.startPeer(engine.Config{
		Role: record.Role, Token: issued, Video: engine.VideoConfig{MaxBitrate: 600_000},
		Instance: instance, State: state, ClockOriginMs: clockOriginMs,
	})}
	p.device.AnnounceFeatures(wire.FeatureSpeakers)
	p.onFrame, p.onMessage, p.onStop = p.showFrame, p.readMessage, func() { p.isStopped = true }
	p.onAudio = func(packet wire.AudioPacket) {
		p.speech = append(p.speech, sample{decodeTime(packet.Payload), c.Now(), packet.Speaker})
	}
	p.onStatus = func() { p.statuses = append(p.statuses, statusChange{c.Now(), p.status}) }
	p.repeatEvent(speechInterval, func(now time.Duration) {
		p.device.SendAudio(now, wire.AudioPacket{CapturedAt: now, Payload: encodeNumbers(c.Now(), 0, 0)}, now)
	})
	p.repeatEvent(chatInterval, func(now time.Duration) {
		if p.device.SendMessage(now, wire.Message{Topic: "chat", Payload: encodeNumbers(p.sentCount)}) == nil {
			p.sentCount++
		}
	})
	if record.Role.SendsVideo() {
		p.repeatEvent(frameInterval, func(now time.Duration) { p.captureFrame(now, wire.CameraTrack) })
	}
	return p
}

func (p *participant) repeatEvent(interval time.Duration, event func(now time.Duration)) {
	var repeat func(now time.Duration)
	repeat = func(now time.Duration) {
		event(now)
		p.scheduleEvent(interval, repeat)
	}
	p.scheduleEvent(p.cluster.DrawDuration(interval), repeat)
}

func (p *participant) captureFrame(now time.Duration, id wire.TrackID) {
	if p.buffer != nil {
		p.buffer.captureTimes = append(p.buffer.captureTimes, p.cluster.Now())
	}
	if p.isForwarding {
		header := wire.FrameHeader{CapturedAt: now, Keyframe: p.cluster.Now()/frameInterval%forwardedGOPLength == 0}
		p.device.ForwardFrame(now, p.encodeFrame(engine.FramePlan{FrameHeader: header, Bitrate: 300_000}))
		return
	}
	sendLater := func(plan engine.FramePlan, isPlanned bool) {
		if isPlanned {
			frame := p.encodeFrame(plan)
			p.scheduleEvent(encodingTime, func(now time.Duration) { p.device.HandleEncodedFrame(now, frame) })
		}
	}
	sendLater(p.device.HandleCapture(now, engine.Capture{Track: id, Fingerprint: uint64(now)}))
	sendLater(p.device.PlanThumbnail(now, id))
	p.encodeForRecording(now, id)
}

// encodeFrame returns a frame that names its own picture and its reference.
func (p *participant) encodeFrame(plan engine.FramePlan) wire.Frame {
	size := int(plan.Bitrate) / 8 / 15
	if plan.Keyframe {
		size *= 4
	}
	frame := wire.Frame{FrameHeader: plan.FrameHeader, Payload: encodeNumbers(p.cluster.Now(), p.references[plan.StreamID]), ElidedSize: size}
	if p.references[plan.StreamID] = p.cluster.Now(); p.buffer != nil {
		frame.Payload, frame.ElidedSize = append(frame.Payload, make([]byte, size)...), 0
	}
	return frame
}

func (p *participant) showFrame(frame wire.Frame) {
	capturedAt, reference := decodeTime(frame.Payload), p.references[frame.StreamID]
	require.True(p.cluster.t, frame.Keyframe || decodeTime(frame.Payload[8:]) == reference, "%s decodes %+v without its reference", p.id, frame.FrameHeader)
	if p.references[frame.StreamID] = capturedAt; frame.Hidden {
		return
	}
	if frame.Track == wire.CameraTrack {
		p.displayed = append(p.displayed, capturedAt)
	}
	if frame.Repeated {
		return
	}
	if frame.Track != wire.CameraTrack {
		p.trackShownAt = p.cluster.Now()
		return
	}
	if len(p.pictures) > 0 {
		require.GreaterOrEqual(p.cluster.t, capturedAt, p.pictures[len(p.pictures)-1].capturedAt, "%s sees an older picture", p.id)
	}
	p.pictures = append(p.pictures, sample{capturedAt: capturedAt, receivedAt: p.cluster.Now()})
}

func (p *participant) readMessage(message wire.Message) {
	if p.device.IsRoster(message) {
		p.roster = string(message.Payload)
	}
	if message.Topic == "chat" {
		if !strings.Contains(p.roster, strconv.Quote(message.Sender)) {
			p.unnamedCount++
		}
		p.chat[message.Sender] = append(p.chat[message.Sender], binary.BigEndian.Uint64(message.Payload))
	}
}

func (p *participant) applyAction(setting wire.Setting, value bool) {
	p.handleEvent(func(now time.Duration) {
		require.NoError(p.cluster.t, p.device.ApplyAction(now, &wire.Action{Setting: setting, Value: value}))
	})
}

// findLongestGap returns the longest time without a new picture that ends after since.
func (p *participant) findLongestGap(since time.Duration) (longest time.Duration) {
	shownAt := p.cluster.Now()
	for _, picture := range slices.Backward(p.pictures) {
		if shownAt > since {
			longest, shownAt = max(longest, shownAt-picture.receivedAt), picture.receivedAt
		}
	}
	return longest
}

// requireWholeChat fails unless p has every message of sender once and in order, except those that may be in flight.
func (p *participant) requireWholeChat(sender *participant) {
	numbers := p.chat[sender.id]
	for index, number := range numbers {
		require.EqualValues(p.cluster.t, index, number, "%s reads %s", p.id, sender.id)
	}
	require.GreaterOrEqual(p.cluster.t, len(numbers), int(sender.sentCount)-int(2*time.Second/chatInterval), "%s reads %s", p.id, sender.id)
}

// requireHealthySince fails if p has reported another status after since.
func (p *participant) requireHealthySince(since time.Duration) {
	for _, change := range p.statuses {
		require.True(p.cluster.t, change.at <= since || change.Status.Status == wire.Status_HEALTHY, "%s: %+v", p.id, change)
	}
}

// waitForKind runs until every one of participants is healthy and reports usesSFU.
func (c *cluster) waitForKind(usesSFU bool, participants ...*participant) {
	for _, p := range participants {
		isReached := c.RunUntil(30*time.Second, func() bool { return p.status.Status == wire.Status_HEALTHY && p.status.UsesSFU == usesSFU })
		require.True(c.t, isReached, "%s: %+v", p.id, p.statuses[max(len(p.statuses)-5, 0):])
	}
}
