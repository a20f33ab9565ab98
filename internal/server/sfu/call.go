package sfu

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/message"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/server/sfu/forwarding"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

const (
	// synchronizationInterval bounds the time in which the state of one leg reaches the others.
	synchronizationInterval = 50 * time.Millisecond
	// reconnectDelay precedes a new instance of a leg that has stopped for another reason than its end or replacement.
	reconnectDelay = time.Second
	// handoverTimeout is how long a call that has moved is still forwarded. Each leg stops sooner, when its successor registers.
	handoverTimeout = 10 * time.Second
)

// call connects the legs of one assignment of one call.
type call struct {
	server *Server
	// driver runs all legs of the call, so that a frame stays on one CPU.
	driver   Driver
	sequence uint64
	// isStandby is true if the legs are the standby ones, which carry no files.
	isStandby bool
	logger    *slog.Logger
	// isActive is true if a device used its leg at the newest synchronization.
	isActive atomic.Bool

	// mutex protects the fields below, and the legs. It precedes the mutex of any session.
	mutex sync.Mutex
	// record is the newest version.
	record *registry.Call
	legs   []*leg
	// uploadingLegs holds those of participants who have left.
	uploadingLegs []*leg
	files         callFiles
	recording     callRecording
	// finishedSessions holds the IDs of the sessions that need no leg any more.
	finishedSessions map[string]bool
	source           forwarding.Source
	tracks           forwarding.Tracks
	// hasMoved is true once another assignment has the call. The legs that it replaces have not left.
	hasMoved   bool
	history    forwarding.History
	duplicates message.DuplicateFilter
}

func newCall(server *Server, record *registry.Call) *call {
	c := &call{
		server: server, driver: server.selectDriver(), sequence: record.Sfu.Sequence, logger: server.config.Logger.With("call", record.Id),
		record: record, finishedSessions: map[string]bool{},
	}
	c.files, c.recording = newCallFiles(c, record), callRecording{call: c}
	return c
}

// handleAssignment takes a version of the call that is at least as new as the last.
func (c *call) handleAssignment(assignment *control.Assignment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record = assignment.Call
	c.recording.handleRecordLocked()
	for index, participant := range c.record.Participants {
		l := c.findLegLocked(participant.SessionId)
		switch token := assignment.Tokens[index]; {
		case l != nil && !participant.NeedsLeg():
			// The leg's own socket may be slower.
			c.removeLegLocked(l)
		case l != nil:
			l.token.Store(&token)
		case participant.NeedsLeg() && !c.finishedSessions[participant.SessionId]:
			l = &leg{call: c, participant: participant, messages: c.history.BuildQueue(participant.Id)}
			l.token.Store(&token)
			c.legs = append(c.legs, l)
			c.connectLegLocked(l)
		}
		if participant.IsUploading {
			c.detachLegLocked(l)
		}
	}
}

func (c *call) connectLegLocked(l *leg) {
	if err := l.connect(); err != nil {
		c.logger.Error("a leg cannot start", "participant", l.participant.Id, "error", err)
		c.unlistLegLocked(l)
		return
	}
	c.addToLegCount(1)
}

func (c *call) addToLegCount(delta int64) {
	if c.server.legCount.Add(delta); c.isStandby {
		c.server.standbyLegCount.Add(delta)
	}
}

// handleLegStop removes the leg or connects it again.
func (c *call) handleLegStop(l *leg, status engine.Status, hasEnded bool) {
	c.addToLegCount(-1)
	if hasEnded || status.Reason == wire.Reason_REPLACED || status.Reason == wire.Reason_CLOSED {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.removeLegLocked(l); hasEnded {
			c.recording.handleSessionEndLocked(l.participant.SessionId)
		}
		return
	}
	c.logger.Warn("a leg has stopped and starts again", "participant", l.participant.Id, "reason", status.Reason, "detail", status.Detail)
	c.server.driver.AfterFunc(reconnectDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.findLegLocked(l.participant.SessionId) == l {
			l.rosterInstance = 0
			c.connectLegLocked(l)
		}
	})
}

// findLegLocked returns nil if the session has no leg.
func (c *call) findLegLocked(sessionID string) *leg {
	for _, l := range c.listAllLegsLocked() {
		if l.participant.SessionId == sessionID {
			return l
		}
	}
	return nil
}

func (c *call) unlistLegLocked(l *leg) {
	c.server.uploadMemory.setCounted(l, false)
	c.detachLegLocked(l)
	c.uploadingLegs = slices.DeleteFunc(c.uploadingLegs, func(other *leg) bool { return other == l })
}

func (c *call) removeLegLocked(l *leg) {
	if c.findLegLocked(l.participant.SessionId) == l {
		c.unlistLegLocked(l)
		c.finishedSessions[l.participant.SessionId] = true
		l.session.BeginClose()
	}
}

// handOver keeps forwarding until the next assignment has replaced the legs. A farewell would show the devices an absence.
func (c *call) handOver() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasMoved = true
	c.server.driver.AfterFunc(handoverTimeout, c.close)
}

// close stops all legs without ending their sessions.
func (c *call) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.listAllLegsLocked() {
		c.removeLegLocked(l)
	}
}

func (c *call) isEmpty() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.legs)+len(c.uploadingLegs) == 0 && c.recording.isStoredLocked()
}

// synchronize passes the state of each leg to the others, and sends what has waited.
func (c *call) synchronize() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.recording.advanceLocked()
	if c.hasMoved {
		return
	}
	var now time.Duration
	members := make([]forwarding.Member, len(c.legs))
	for index, l := range c.legs {
		l.session.ReadLeg(func(instant time.Duration, end *engine.Leg) {
			now, l.state = instant, end.GetState(instant)
			c.server.uploadMemory.adjustWindow(l, end)
		})
		members[index] = l.describeLocked()
		c.files.trackDeviceLocked(l)
	}
	c.isActive.Store(slices.ContainsFunc(c.legs, (*leg).isActiveLocked))
	c.pauseUploadingLegsLocked()
	participants := c.listParticipantsLocked(now)
	members = c.recording.appendMemberLocked(now, members)
	c.tracks.Update(now, members)
	for index, l := range c.legs {
		input, needsAdvance := forwarding.DeriveInput(now, members, index, &c.source), false
		c.tracks.FillInput(now, members, index, &input)
		if l.participant.Role.SendsVideo() && (l.state.IsVideoPaused || input.IsVideoPaused) {
			c.source.HandlePause(now)
		}
		l.session.ReadLeg(func(now time.Duration, end *engine.Leg) { needsAdvance = end.SetInput(now, input) })
		if needsAdvance {
			l.session.UpdateLeg(func(time.Duration, *engine.Leg) {})
		}
		l.sendRosterLocked(now, participants)
		l.sendMessagesLocked()
	}
	c.sendFramesLocked()
}

func (c *call) listParticipantsLocked(now time.Duration) []roster.Participant {
	participants := make([]roster.Participant, len(c.record.Participants))
	for index, record := range c.record.Participants {
		listed := &participants[index]
		*listed = roster.Participant{
			ID: record.Id, Name: record.Name, Role: strings.ToLower(record.Role.String()), State: roster.StateInvited,
		}
		if !record.HasLeft() {
			listed.Speaker = uint8(record.Speaker)
		}
		legIndex := slices.IndexFunc(c.legs, func(l *leg) bool { return l.participant.SessionId == record.SessionId })
		if record.HasLeft() || c.finishedSessions[record.SessionId] {
			listed.State = roster.StateLeft
		} else if legIndex >= 0 {
			member := c.legs[legIndex].describeLocked()
			if listed.State = roster.StateDisconnected; member.IsConnected && !member.IsAbsent {
				listed.State = roster.StateConnected
			}
			listed.Muted, listed.VideoPaused, listed.HasPicture = member.IsMuted, member.IsVideoPaused, member.HasPicture(now, &c.source)
		}
	}
	return roster.Truncate(participants)
}

func (c *call) forwardFrame(publisher *leg, frame wire.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.legs, publisher) {
		return
	}
	c.recording.addFrameLocked(publisher, frame)
	publisher.session.ReadLeg(func(now time.Duration, end *engine.Leg) {
		if frame.Track != wire.CameraTrack {
			c.tracks.AddFrame(now, publisher.participant.Id, end, frame)
			return
		}
		frame.CapturedAt = end.AcceptFrame(now, frame.FrameHeader)
		c.source.AddFrame(now, frame)
	})
	c.server.receivedFrameCount.Add(1)
	c.sendFramesLocked()
}

func (c *call) sendFramesLocked() {
	for _, l := range c.legs {
		l.sendFramesLocked()
	}
	c.tracks.TakeKeyframeRequests(c.requestTrackKeyframeLocked)
	if !c.source.TakeKeyframeRequest() {
		return
	}
	for _, l := range c.legs {
		if l.participant.Role.SendsVideo() {
			l.session.UpdateLeg(func(_ time.Duration, end *engine.Leg) { end.RequestKeyframe() })
			c.server.keyframeRequestCount.Add(1)
		}
	}
}

func (c *call) requestTrackKeyframeLocked(requested track.Description) {
	for _, l := range c.legs {
		if l.participant.Id != requested.Publisher {
			continue
		}
		l.session.UpdateLeg(func(_ time.Duration, end *engine.Leg) {
			if received := end.GetTracks().FindReceive(requested.ID); received != nil {
				received.RequestKeyframe()
			}
		})
		c.server.keyframeRequestCount.Add(1)
	}
}

func (c *call) forwardAudio(sender *leg, packet wire.AudioPacket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.legs, sender) {
		return
	}
	c.recording.addSpeechLocked(sender, packet)
	var now time.Duration
	sender.session.ReadLeg(func(instant time.Duration, end *engine.Leg) {
		sender.speaker.HandlePacket(instant, packet)
		now, packet.CapturedAt = instant, end.DateAudio(instant, packet)
	})
	packet.Speaker = uint8(sender.participant.Speaker)
	for _, l := range c.legs {
		if l != sender && l.state.Instance != 0 && l.listener.AdmitPacket(now, &sender.speaker, forwarding.CountSlots(l.state.Features, l.state.Estimate)) {
			l.session.UpdateLeg(func(now time.Duration, end *engine.Leg) { end.SendAudio(now, packet) })
		}
	}
}

func (c *call) forwardMessage(sender *leg, message wire.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message.Sender = sender.participant.Id
	if message.Topic == roster.Topic || message.Topic == recording.Topic ||
		slices.Contains(c.uploadingLegs, sender) || !c.duplicates.AdmitMessage(message) {
		return
	}
	// A message can wait in the callback queue of a leg that has been removed, together with its latest values.
	if message.LatestValue && !slices.Contains(c.legs, sender) {
		return
	}
	c.history.AddMessage(message)
	c.recording.addMessageLocked(message)
	for _, l := range c.legs {
		if l != sender {
			c.server.droppedMessageCount.Add(uint64(l.messages.AddMessage(message)))
			l.sendMessagesLocked()
		}
	}
}
