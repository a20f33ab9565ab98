package track

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// Errors of Set.Publish.
var (
	ErrTooMany      = errors.New("track: too many tracks")
	ErrInvalidLabel = errors.New("track: invalid label")
)

// Subscription describes the decoders of a received track.
type Subscription struct {
	DecodesThumbnail bool
	// isPlayerStalled is the newest value of Set.SetPlayerStalled. The player outlasts the track.
	isPlayerStalled bool
	// publisher is that of the first track with the ID. A new SFU cannot know whose ID it was.
	publisher string
}

// Choices are what the users' choices mean for every track.
type Choices struct {
	// IsStopped is true if no video may flow. IsPaused is true if either user's pause is a cause, and IsLocallyPaused if this user's is.
	IsStopped, IsPaused, IsLocallyPaused bool
	// IsIdle is true while another leg carries the device's video. No frame is expected then, and a device sends none.
	IsIdle bool
}

// pause remembers the newest pause, so that a later track withholds the pictures of that pause too.
type pause struct {
	isPaused  bool
	resumedAt time.Duration
}

func (p *pause) setPaused(now time.Duration, isPaused bool) {
	if p.isPaused && !isPaused {
		p.resumedAt = now
	}
	p.isPaused = isPaused
}

func (p *pause) applyTo(setPaused func(now time.Duration, isPaused bool)) {
	setPaused(p.resumedAt, p.isPaused || p.resumedAt != 0)
	setPaused(p.resumedAt, p.isPaused)
}

// Set holds the tracks of one instance in both directions.
type Set struct {
	session Session
	plane   *dataplane.Plane
	role    wire.Role
	isSFU   bool
	// The first of sent and of received is wire.CameraTrack, of which a role uses one.
	sent     []*Send
	received []*Receive
	// mainSend is the other peer's main picture if isMainSendChosen, and mainReceive is this peer's. They default to the first.
	mainSend         *Send
	mainReceive      *Receive
	isMainSendChosen bool
	// The application's choices outlast their tracks, and apply again when a track with that ID returns.
	subscriptions map[wire.TrackID]Subscription
	chosenMain    wire.TrackID
	// nextFrameNumbers holds the firstFrameNumber of the next Send with each index.
	nextFrameNumbers [wire.MaxTrackIndex + 1]uint32

	choices               Choices
	sendPause, localPause pause
	// isInUse is true once there has been any track but the camera. Until then, no report is sent and no status published.
	isInUse bool
	// published is the newest result of TakeStatuses, as of checkedAt. hasChanged is true if the list or a choice is newer.
	published  []Status
	checkedAt  time.Duration
	hasChanged bool
}

// NewSet returns the tracks of a peer with role. camera describes wire.CameraTrack, whose limits plane already has.
func NewSet(session Session, plane *dataplane.Plane, role wire.Role, camera Config) *Set {
	s := &Set{session: session, plane: plane, role: role}
	s.mainSend = newSend(s, plane.GetCamera(), camera)
	s.mainReceive = &Receive{state: state{set: s, remote: video.NewRemote(camera.FrameRate)}, plane: plane.OpenReceiveTrack(0)}
	s.mainSend.isSubscribed, s.mainReceive.isSubscribed = role.SendsVideo(), role.ReceivesVideo()
	s.isMainSendChosen = role.SendsVideo()
	s.sent, s.received = []*Send{s.mainSend}, []*Receive{s.mainReceive}
	plane.GetCamera().SetEnabled(role.SendsVideo())
	return s
}

// GetMain returns the track whose health is the session's: the expert's main picture.
func (s *Set) GetMain() Track {
	if s.role.SendsVideo() {
		return s.mainSend
	}
	return s.mainReceive
}

// GetMainReceivedID returns the ID of this peer's main picture.
func (s *Set) GetMainReceivedID() wire.TrackID { return s.mainReceive.ID }

// GetCameraEnd returns this peer's end of wire.CameraTrack.
func (s *Set) GetCameraEnd() Track {
	if s.role.SendsVideo() {
		return s.GetCamera()
	}
	return s.GetRemoteCamera()
}

// GetCamera returns the sending end of wire.CameraTrack. At an expert it sends nothing.
func (s *Set) GetCamera() *Send { return s.sent[0] }

// GetRemoteCamera returns the receiving end of wire.CameraTrack. At a field peer it receives nothing.
func (s *Set) GetRemoteCamera() *Receive { return s.received[0] }

// ListSent returns the published tracks beside the camera. The result is valid until one is added or removed.
func (s *Set) ListSent() []*Send { return s.sent[1:] }

// ListReceived is ListSent for the other peer's tracks.
func (s *Set) ListReceived() []*Receive { return s.received[1:] }

// FindSend returns the published track with id, or nil.
func (s *Set) FindSend(id wire.TrackID) *Send {
	return findTrack(s.sent, func(track *Send) bool { return track.ID == id })
}

// FindReceive returns the other peer's track with id, or nil.
func (s *Set) FindReceive(id wire.TrackID) *Receive {
	return findTrack(s.received, func(track *Receive) bool { return track.ID == id })
}

func findTrack[T any](tracks []*T, matches func(*T) bool) *T {
	if index := slices.IndexFunc(tracks, matches); index >= 0 {
		return tracks[index]
	}
	return nil
}

// Publish offers a track to the other peer. Its frames leave once that peer has subscribed.
func (s *Set) Publish(now time.Duration, description Description, config Config) error {
	switch label := description.Label; {
	case label == "" || label != video.SanitizeText(label, wire.MaxTrackLabelSize):
		return fmt.Errorf("%w: %q, expected 1 to %d bytes of UTF-8 without control characters", ErrInvalidLabel, label, wire.MaxTrackLabelSize)
	case s.FindSend(description.ID) != nil:
		return fmt.Errorf("%w: a track with the label %q is already published", ErrInvalidLabel, label)
	case len(s.sent) >= wire.MaxTrackCount && s.role.SendsVideo() || len(s.ListSent()) >= wire.MaxTrackCount:
		return fmt.Errorf("%w: a peer sends at most %d, including the field peer's camera", ErrTooMany, wire.MaxTrackCount)
	}
	s.addSent(now, description, config)
	return nil
}

func (s *Set) addSent(now time.Duration, description Description, config Config) {
	index := wire.TrackIndex(1)
	for slices.ContainsFunc(s.sent, func(track *Send) bool { return track.index == index }) {
		index++
	}
	track := newSend(s, s.plane.OpenSendTrack(index, config.TrackLimits), config)
	track.Description, track.index, track.firstFrameNumber = description, index, s.nextFrameNumbers[index]
	track.source.SetNextNumbers(track.firstFrameNumber)
	// The camera has the whole fault timeout for its first picture.
	track.source.RecordSkippedFrame(now)
	s.sendPause.applyTo(track.source.SetPaused)
	s.sent = append(s.sent, track)
	s.handleChange()
}

// Unpublish ends the track with id, if it is published. Its waiting frames are discarded.
func (s *Set) Unpublish(now time.Duration, id wire.TrackID) {
	track := s.FindSend(id)
	if track == nil || track.isCamera() {
		return
	}
	track.setSubscribed(now, false)
	s.nextFrameNumbers[track.index] = track.source.GetUnusedNumber() + 1
	s.sent = slices.DeleteFunc(s.sent, func(other *Send) bool { return other == track })
	if track == s.mainSend {
		s.selectMainSend(nil)
	}
	s.handleChange()
}

// Subscribe asks for the frames of the other peer's track with id, now and whenever the same participant publishes it.
func (s *Set) Subscribe(now time.Duration, id wire.TrackID, subscription Subscription) {
	if s.subscriptions == nil {
		s.subscriptions = map[wire.TrackID]Subscription{}
	}
	s.subscriptions[id] = subscription
	s.applySubscription(now, s.FindReceive(id))
}

// Unsubscribe reverses Subscribe. wire.CameraTrack is always received.
func (s *Set) Unsubscribe(now time.Duration, id wire.TrackID) {
	delete(s.subscriptions, id)
	s.applySubscription(now, s.FindReceive(id))
}

func (s *Set) applySubscription(now time.Duration, track *Receive) {
	if track != nil && !track.isCamera() {
		subscription, isSubscribed := s.subscriptions[track.ID]
		if isSubscribed && subscription.publisher == "" {
			subscription.publisher = track.Publisher
			s.subscriptions[track.ID] = subscription
		}
		track.setSubscription(now, subscription, isSubscribed && subscription.publisher == track.Publisher)
		s.selectMainReceive()
		s.handleChange()
	}
}

// SetPlayerStalled states whether the player of the track with id fails to present the decoded pictures.
// While it does, no frame is evidence of health, and both peers report PLAYER_STALLED.
func (s *Set) SetPlayerStalled(id wire.TrackID, isStalled bool) {
	if subscription, isSubscribed := s.subscriptions[id]; isSubscribed {
		subscription.isPlayerStalled = isStalled
		s.subscriptions[id] = subscription
	}
	if track := s.FindReceive(id); track != nil {
		track.sink.SetPlayerStalled(isStalled)
		s.session.GetControl().RequestHeartbeat()
	}
}

// SetMain makes the other peer's track with id the main picture, for as long as it is published and subscribed.
func (s *Set) SetMain(id wire.TrackID) {
	s.chosenMain = id
	s.selectMainReceive()
}

func (s *Set) selectMainReceive() {
	selected := s.FindReceive(s.chosenMain)
	if selected == nil || !selected.isSubscribed {
		selected = s.GetRemoteCamera()
	}
	if selected != s.mainReceive {
		s.mainReceive = selected
		s.handleChange()
	}
}

// selectMainSend takes the other peer's choice, which may be nil. Without one, the oldest subscribed track has the most rate.
func (s *Set) selectMainSend(chosen *Send) {
	selected := chosen
	if selected == nil {
		selected = s.sent[max(slices.IndexFunc(s.sent, (*Send).IsSubscribed), 0)]
	}
	isChosen := chosen != nil || s.role.SendsVideo()
	s.hasChanged = s.hasChanged || selected != s.mainSend || isChosen != s.isMainSendChosen
	s.mainSend, s.isMainSendChosen = selected, isChosen
	s.plane.SetMainTrack(selected.plane)
}

// handleChange follows a change that both the other peer and the application must learn.
func (s *Set) handleChange() {
	s.isInUse, s.hasChanged = true, true
	s.session.GetControl().RequestHeartbeat()
}

// SetChoices puts choices into effect on every track.
func (s *Set) SetChoices(now time.Duration, choices Choices) {
	s.choices = choices
	s.sendPause.setPaused(now, choices.IsStopped)
	s.localPause.setPaused(now, choices.IsLocallyPaused)
	for _, track := range s.sent {
		track.source.SetPaused(now, choices.IsStopped)
		track.updateExpectation(now)
	}
	for _, track := range s.received {
		track.sink.SetPaused(now, choices.IsLocallyPaused)
		track.updateExpectation(now)
	}
	if choices.IsStopped {
		s.DiscardEvidence()
		s.plane.RestartVideo(now)
	}
}

// withholdsVideo reports whether this peer is a device that sends its video on another leg.
func (s *Set) withholdsVideo() bool { return s.choices.IsIdle && !s.isSFU }

// DiscardEvidence forgets the newest fresh frame of each received track, at a new epoch or a pause.
func (s *Set) DiscardEvidence() {
	for _, track := range s.received {
		track.sink.DiscardEvidence()
	}
}

// HandlePeerRestart forgets the tracks and the subscriptions of the other peer's earlier instance.
func (s *Set) HandlePeerRestart(now time.Duration) {
	camera := s.GetCamera()
	camera.remote = video.NewRemote(camera.config.FrameRate)
	s.GetRemoteCamera().remote = camera.remote
	if s.isInUse {
		s.handleReport(now, &wire.TrackReport{})
	}
}

// AdmitFrame completes the header of a received frame, and reports whether it must go to the decoder.
func (s *Set) AdmitFrame(now time.Duration, frame *dataplane.ReceivedFrame) bool {
	for _, track := range s.received {
		if track.index == frame.Index && track.admitFrame(now, &frame.FrameHeader) {
			return true
		}
	}
	// The decoder lacks the reference of later frames, as when a keyframe overtakes the resume that precedes it.
	s.plane.OpenReceiveTrack(frame.Index).RequireKeyframe(frame.Encoding)
	return false
}

// HasPictures reports whether the frames of an expert's main picture arrive, however late, as often as moving video needs.
func (s *Set) HasPictures(now time.Duration) bool {
	return s.role.ReceivesVideo() && s.mainReceive.sink.IsReceiving(now)
}

// GetRemoteUplink returns the interface from which the field peer sends, or "" if it is unknown.
func (s *Set) GetRemoteUplink() string { return s.GetRemoteCamera().remote.GetUplink() }
