package track

import (
	"iter"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// detailInterval spaces the changes of a Status that keep its code.
const detailInterval = 400 * time.Millisecond

// Status is what a user should be shown of one track.
type Status struct {
	Description
	// IsLocal is true for a track that this peer publishes. IsSubscribed and IsMain are then the other peer's choices.
	IsLocal, IsSubscribed, IsMain bool
	// Status is PAUSED with VIDEO_DISABLED for a track without a subscription.
	Status wire.Status
	Reason wire.Reason
	// The remaining fields are as in the session's status.
	CaptureUnverified, Thumbnail bool
	Detail                       string
}

// iterateTracks yields the camera and then all other tracks.
func (s *Set) iterateTracks() iter.Seq[Track] {
	return func(yield func(Track) bool) {
		isContinued := yield(s.GetCameraEnd())
		for _, track := range s.ListReceived() {
			isContinued = isContinued && yield(track)
		}
		for _, track := range s.ListSent() {
			isContinued = isContinued && yield(track)
		}
	}
}

func (s *Set) isMain(track Track) bool {
	return track == Track(s.mainReceive) || track == Track(s.mainSend) && s.isMainSendChosen
}

// ListStatuses returns the status of every track. hasEnded is true once the instance has.
func (s *Set) ListStatuses(now time.Duration, hasEnded bool) (statuses []Status) {
	for track := range s.iterateTracks() {
		status := Status{Description: track.getState().Description, IsSubscribed: track.getState().isSubscribed, IsMain: s.isMain(track)}
		// The application keys its state by ID, and the other peer can describe a track with any ID.
		if _, status.IsLocal = track.(*Send); !status.IsLocal && status.ID != wire.CameraTrack && s.FindSend(status.ID) != nil {
			continue
		}
		status.Status, status.Reason = judgeTrack(now, track)
		if hasEnded {
			status.Status, status.Reason = wire.Status_ENDED, wire.Reason_CLOSED
		} else if status.Status != wire.Status_PAUSED {
			status.CaptureUnverified, status.Thumbnail = track.IsCaptureUnverified(), track.ShowsThumbnail()
			if status.Reason != wire.Reason_FRESH_EVIDENCE {
				status.Detail = track.DescribeCamera(now, status.Reason)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// TakeStatuses returns ListStatuses if the application must be told, and otherwise nil.
func (s *Set) TakeStatuses(now time.Duration, hasEnded bool) []Status {
	if !s.isInUse {
		return nil
	}
	isDue := s.hasChanged || hasEnded || now-s.checkedAt >= detailInterval
	for track := range s.iterateTracks() {
		checked := track.getState()
		code := checked.liveness.getCode(now)
		isDue, checked.publishedCode = isDue || code != checked.publishedCode, code
	}
	if !isDue {
		return nil
	}
	s.hasChanged, s.checkedAt = false, now
	statuses := s.ListStatuses(now, hasEnded)
	if slices.Equal(statuses, s.published) {
		return nil
	}
	s.published = statuses
	return slices.Clone(statuses)
}

// GetDeadline returns when a track next stalls unless a fresh frame arrives, or clock.Never.
func (s *Set) GetDeadline(now time.Duration) time.Duration {
	deadline := clock.Never
	if !s.isInUse {
		return deadline
	}
	for track := range s.iterateTracks() {
		if stallsAt := track.getState().liveness.stallsAt; stallsAt > now {
			deadline = min(deadline, stallsAt)
		}
	}
	return deadline
}

// LimitFreshness returns the earlier of freshUntil and the stall of a main picture other than the camera, which may be past.
func (s *Set) LimitFreshness(freshUntil time.Duration) time.Duration {
	if s.mainReceive.isCamera() {
		return freshUntil
	}
	return min(freshUntil, s.mainReceive.liveness.stallsAt)
}

// FindFrozenMain returns a main picture of either peer that is expected but not healthy, with its status, or nil. The session's
// own evidence misses two of them: a picture that the expert has just chosen, and one that the field peer has chosen.
func (s *Set) FindFrozenMain(now time.Duration) (Track, wire.Status, wire.Reason) {
	if !s.isInUse {
		return nil, 0, 0
	}
	for _, track := range [...]Track{s.mainReceive, s.mainSend} {
		code := track.getState().liveness.getCode(now)
		if code != wire.Status_HEALTHY && code != wire.Status_PAUSED && s.isMain(track) {
			_, reason := judgeTrack(now, track)
			if code == wire.Status_CONNECTING {
				code = wire.Status_RECOVERING
			}
			return track, code, reason
		}
	}
	return nil, 0, 0
}
