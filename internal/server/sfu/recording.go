package sfu

import (
	"cmp"
	"context"
	"crypto/rand"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/sfu/forwarding"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// segmentWriteTimeout bounds one attempt, and so the delay of a shutdown.
	segmentWriteTimeout = 15 * time.Second
	// backlogTimeout is how long the segments of a call without legs wait for the storage.
	backlogTimeout = 10 * time.Minute
)

// callRecording feeds a call's recorder, stores its segments, and tells the devices. The call's mutex protects its fields.
type callRecording struct {
	call *call
	// recorder is nil unless the call's recording has been started.
	recorder *recorder.Recorder
	// writerID tells the segments from those of every other assignment, so no write of a replaced SFU changes an object.
	writerID string
	// describedVersion is that of the newest call record in a segment, and describedTracks holds the tracks that have an event.
	describedVersion uint64
	describedTracks  map[wire.TrackID]bool
	// notices belongs to the start with the recording sequence noticeSequence.
	notices        recorder.Notices
	noticeSequence uint32
	// leftAtMs holds the end of the sessions that the registry has ended. No assignment follows that of the last one.
	leftAtMs map[string]int64
	// isWriting is true while a write runs. The next may start at retryAt, which is 0 unless the last has failed.
	isWriting bool
	retryAt   time.Duration
	// servedAt is the newest time at which the call had a leg.
	servedAt time.Duration
	// redactor is nil until the first upload.
	redactor *assembly.Redactor
	// takeoverAt is the Unix time at which this SFU has got a running recording, and 0 once it knows whether the experts had paused.
	takeoverAt time.Duration
}

// sentStatus is the newest recording.Status of one leg.
type sentStatus struct {
	instance uint64
	sequence uint32
	sentAt   time.Duration
}

func (r *callRecording) getUnixTime() time.Duration {
	return time.Duration(r.call.server.config.GetWallTime().UnixMicro()) * time.Microsecond
}

func (r *callRecording) isRunningLocked() bool {
	return r.recorder != nil && r.call.record.IsRecording()
}

// handleRecordLocked follows each version of the call.
func (r *callRecording) handleRecordLocked() {
	c := r.call
	if r.recorder == nil && len(c.record.RecordingPeriods) > 0 && c.server.storage.catalog != nil {
		r.recorder, r.writerID, r.describedTracks = &recorder.Recorder{}, rand.Text(), map[wire.TrackID]bool{}
		r.leftAtMs = map[string]int64{}
	}
	if sequence := c.record.GetRecordingSequence(); r.recorder != nil && sequence != r.noticeSequence {
		r.recorder.InterruptStreams()
		r.notices.Reset()
		r.noticeSequence = sequence
		// An assignment has no leg before its first record, and a call's first assignment has the sequence 1.
		if len(c.legs) > 0 || c.sequence == 1 {
			return
		}
		r.takeoverAt = r.getUnixTime()
		for _, participant := range c.record.Participants {
			if participant.IsPresent() {
				r.notices.AssumeSent(participant.Id)
			}
		}
	}
}

func (r *callRecording) handleSessionEndLocked(sessionID string) {
	if r.recorder != nil {
		r.leftAtMs[sessionID], r.describedVersion = r.getUnixTime().Milliseconds(), 0
	}
}

func (r *callRecording) needsDescriptionLocked() bool {
	return r.describedVersion != r.call.record.Version && !r.call.isStandby
}

func (r *callRecording) describeCallLocked() *recording.CallEvent {
	record := r.call.record
	event := &recording.CallEvent{Version: record.Version}
	for _, period := range record.RecordingPeriods {
		event.Periods = append(event.Periods, recording.Period{StartedAtMs: period.StartedAtMs, StoppedAtMs: period.StoppedAtMs})
	}
	for _, p := range record.Participants {
		event.Participants = append(event.Participants, recording.Participant{
			ID: p.Id, Name: p.Name, Role: strings.ToLower(p.Role.String()), JoinedAtMs: p.JoinedAtMs,
			LeftAtMs: cmp.Or(p.LeftAtMs, r.leftAtMs[p.SessionId]),
		})
	}
	return event
}

// appendMemberLocked adds the recording to the viewers while it runs.
func (r *callRecording) appendMemberLocked(now time.Duration, members []forwarding.Member) []forwarding.Member {
	if !r.isRunningLocked() {
		return members
	}
	return append(members, forwarding.BuildRecorderMember(now, members))
}

func (r *callRecording) identifySender(l *leg, capturedAt time.Duration) (sender recorder.Sender) {
	l.session.ReadLeg(func(now time.Duration, end *engine.Leg) {
		read := end.ReadDeviceClock(now, capturedAt)
		sender.Source = recording.Source{Instance: read.Instance, ClockOrigin: r.getUnixTime() - now + read.Origin, ParticipantID: l.participant.Id}
		sender.IsClockMeasured = read.IsMeasured
	})
	return sender
}

func (r *callRecording) addFrameLocked(publisher *leg, frame wire.Frame) {
	if !r.isRunningLocked() {
		return
	}
	now, source := r.getUnixTime(), publisher.state.Source
	if published := track.FindLegTrack(publisher.state.Tracks.Published, frame.Track); published != nil {
		if source = published.Source; !r.describedTracks[frame.Track] {
			event := recording.Event{Track: &recording.TrackEvent{ID: frame.Track, Label: published.Label}}
			r.describedTracks[frame.Track] = r.recorder.AddEvent(now, publisher.participant.Id, event)
		}
	}
	if !r.recorder.AddFrame(now, r.identifySender(publisher, frame.CapturedAt), frame, source.FrameInterval) {
		return
	}
	if frame.Track == wire.CameraTrack {
		publisher.session.UpdateLeg(func(_ time.Duration, end *engine.Leg) { end.RequestKeyframe() })
		r.call.server.keyframeRequestCount.Add(1)
	} else {
		r.call.requestTrackKeyframeLocked(track.Description{ID: frame.Track, Publisher: publisher.participant.Id})
	}
}

func (r *callRecording) addSpeechLocked(sender *leg, packet wire.AudioPacket) {
	if !r.isRunningLocked() {
		return
	}
	if source := r.identifySender(sender, packet.CapturedAt); r.notices.Precedes(source.ParticipantID, source.ClockOrigin+packet.CapturedAt) {
		r.recorder.AddSpeech(r.getUnixTime(), source, packet)
	}
}

func (r *callRecording) addMessageLocked(message wire.Message) {
	if !r.isRunningLocked() || message.Topic != forwarding.ChatTopic || message.LatestValue {
		return
	}
	id, text := forwarding.SplitChatMessage(message.Payload)
	if message.ID != 0 {
		id = cmp.Or(id, strconv.FormatUint(message.ID, 10))
	}
	r.recorder.AddEvent(r.getUnixTime(), message.Sender, recording.Event{Chat: &recording.ChatEvent{ID: id, Text: text}})
}

// listSpansLocked leaves the pauses and mutes to the primary SFU.
func (r *callRecording) listSpansLocked() (spans []recorder.Span) {
	if !r.isRunningLocked() || r.call.isStandby || r.call.hasMoved {
		return nil
	}
	var members []forwarding.Member
	for _, l := range r.call.legs {
		if members = append(members, l.describeLocked()); l.state.IsMuted && !l.state.IsAbsent {
			spans = append(spans, recorder.Span{Kind: recording.KindMute, ParticipantID: l.participant.Id})
		}
		if l.state.IsVideoPaused && !l.state.IsAbsent {
			spans = append(spans, recorder.Span{Kind: recording.KindPause, ParticipantID: l.participant.Id})
		}
	}
	if forwarding.AreExpertsPaused(members) {
		spans = append(spans, recorder.ExpertsPause)
	}
	return spans
}

// advanceLocked follows each synchronization.
func (r *callRecording) advanceLocked() {
	if r.recorder == nil {
		return
	}
	c, unixNow, now := r.call, r.getUnixTime(), r.call.server.driver.Now()
	if r.needsDescriptionLocked() && r.recorder.AddEvent(unixNow, "", recording.Event{Call: r.describeCallLocked()}) {
		r.describedVersion = c.record.Version
	}
	spans := r.listSpansLocked()
	r.backdatePauseLocked(unixNow, spans)
	if c.server.ctx.Err() != nil {
		r.recorder.MarkClosing()
	}
	r.recorder.SetSpans(unixNow, spans)
	for _, l := range c.listAllLegsLocked() {
		r.servedAt = now
		r.sendStatusLocked(now, l)
		// A device of release cea17701 cannot be told.
		isSent := l.recordingStatus.sequence == r.noticeSequence || l.state.Instance != 0 && !l.state.Features.Has(wire.FeatureGroupCalls)
		r.notices.Update(unixNow, l.participant.Id, isSent && l.state.IsConnected)
	}
	if r.isWriting || now < r.retryAt {
		return
	}
	if segment := r.recorder.PeekSegment(unixNow, len(c.legs) == 0 || !r.isRunningLocked()); segment != nil {
		r.isWriting = true
		c.server.driver.StartTask(func() { r.storeSegment(segment) })
	}
}

// storeSegment outlasts the server's context, so that a shutdown stores the last segment.
func (r *callRecording) storeSegment(segment *recorder.Segment) {
	c := r.call
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.server.ctx), segmentWriteTimeout)
	defer cancel()
	err := c.server.storage.checkAccess()
	if err == nil && len(segment.Timeline) > 0 {
		err = c.server.storage.catalog.AddTimeline(ctx, c.files.key, r.writerID, segment.Number, segment.Timeline)
	}
	if err == nil {
		err = c.server.storage.catalog.AddLiveSegment(ctx, c.files.key, r.writerID, segment.Number, segment.Content)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.isWriting = false; err == nil {
		r.recorder.MarkStored()
		r.retryAt = 0
		return
	}
	now := c.server.driver.Now()
	if r.retryAt == 0 {
		c.logger.Warn("the recording waits for the storage", "error", err)
	}
	if r.retryAt = now + storageRetryInterval; c.server.ctx.Err() != nil || now-r.servedAt >= backlogTimeout {
		c.logger.Error("the end of the recording is not stored", "bytes", r.recorder.GetBacklog(), "error", err)
		r.recorder = nil
	}
}

func (r *callRecording) isStoredLocked() bool {
	return r.recorder == nil || r.recorder.GetBacklog() == 0 && !r.needsDescriptionLocked()
}

// sendStatusLocked sends a change of the flag at once, and the durable intervals in each recorder.SegmentDuration.
func (r *callRecording) sendStatusLocked(now time.Duration, l *leg) {
	sent := &l.recordingStatus
	status := recording.Status{Sequence: r.call.record.GetRecordingSequence(), IsRecording: r.isRunningLocked(), Instance: l.state.Instance}
	isNews := sent.instance != status.Instance || sent.sequence != status.Sequence
	if !l.state.Features.Has(wire.FeatureGroupCalls) || !l.state.IsConnected || !isNews && now-sent.sentAt < recorder.SegmentDuration/2 {
		return
	}
	if l.participant.Role.SendsVideo() {
		r.recorder.FillStatus(r.getUnixTime(), l.participant.Id, l.state.Use == wire.LegUse_LEG_USE_ACTIVE, &status)
	}
	isSettling := status.IsRecording && status.SettledUs > 0 && now-sent.sentAt >= 2*recorder.SegmentDuration
	if (isNews || isSettling || len(status.Stored) > 0) && l.session.SendMessage(wire.Message{Topic: recording.Topic, Payload: status.Encode()}) == nil {
		*sent = sentStatus{status.Instance, status.Sequence, now}
		r.recorder.MarkReported(l.participant.Id)
	}
}
