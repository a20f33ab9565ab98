package freezes

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxPictureAge bounds the age of a picture in a heartbeat. A session expires after that long without its peers.
	maxPictureAge = 24 * time.Hour
	// maxHeartbeatAge is the age of a heartbeat from which the heartbeats and frames that are still on their way can hold
	// pictures for longer than the tolerance of a record.
	maxHeartbeatAge = time.Second
	// reportDelay is the time in which an expert with signaling reports a freeze, or its predecessor's.
	reportDelay = 3 * time.Second
	// leaveReportDelay is the same for the freeze that lasts until its leave.
	leaveReportDelay = 500 * time.Millisecond
)

// Witness is the field peer's Observer. The heartbeats tell it of the expert's newest picture, and of each freeze that
// the registry may lack. It reports those once the expert may never do so, because the expert's own reports have the routes.
type Witness struct {
	queue
	// picture is the expert's newest, or nil. Its end has no bound if its heartbeat was late.
	picture *wire.Observation
	// viewerGeneration is the newest Call.ViewerGeneration.
	viewerGeneration uint64
	// described holds the freezes that the expert has not reported. newestDescribed, which may be nil, outlasts that.
	described       []*wire.Observation
	newestDescribed *wire.Observation
	// orphaned holds those of a replaced instance, until orphanedUntil.
	orphaned      []*wire.Observation
	orphanedUntil time.Duration
	// hasLeftWithoutFreeze is wire.Report.HasLeftWithoutFreeze, for the local user's leave. hasExpertLeft is that for the expert's.
	hasLeftWithoutFreeze, hasExpertLeft bool
	// storedCount is the number of unqueued freezes in the state, and storedPicture its picture before a stall, or nil.
	storedCount   int
	storedPicture *wire.Observation
}

// NewWitness returns the witness of an instance. state is what earlier instances have stored.
func NewWitness(clock *clusterclock.Clock, startCount uint64, state *wire.PeerState) *Witness {
	return &Witness{queue: newQueue(clock, startCount, state)}
}

func newLastPicture(generation uint64, timeMs int64, errorMs uint32) *wire.Observation {
	picture := wire.NewInstant(wire.ObservationKind_PICTURES_SHOWN, generation, timeMs)
	picture.EndErrorMs = &errorMs
	return picture
}

func (w *Witness) isLate() bool { return w.picture.GetEndErrorMs() != 0 }

// HandleMessage implements Observer.
func (w *Witness) HandleMessage(now time.Duration, message *wire.ServerMessage, answered *wire.RecordFreezes) {
	for _, sleep := range w.clock.HandlePong(now, message) {
		insertSleep(sleep, slices.Concat(w.own, w.described, w.orphaned, []*wire.Observation{w.picture, w.newestDescribed})...)
	}
	w.handleReply(answered, message.Reply.GetResult())
}

// HandleHeartbeat implements Observer.
func (w *Witness) HandleHeartbeat(call Call, heartbeat *wire.Heartbeat) {
	if heartbeat == nil || heartbeat.PictureAgeMs == nil || call.ViewerGeneration == 0 {
		return
	}
	w.clock.DetectSleep(call.Now)
	w.trackViewer(call)
	age := min(toDuration(int64(*heartbeat.PictureAgeMs)), maxPictureAge) + max(call.HeartbeatAge-call.RoundTrip/2, 0)
	shownAtMs, isLate, description := (call.Now - age).Milliseconds(), call.HeartbeatAge > maxHeartbeatAge, heartbeat.UnreportedFreeze
	// The bound of a heartbeat's age is loose after a step of a wall clock, but the newest picture never gets older.
	if w.picture != nil && shownAtMs <= w.picture.EndMs-wire.MinFreezeDuration.Milliseconds()/2 {
		return
	}
	// The age of an unfinished freeze counts from its end, where there was no picture.
	if !description.GetUnfinished() {
		w.picture = newLastPicture(call.ViewerGeneration, shownAtMs, 0)
		if isLate {
			*w.picture.EndErrorMs = wire.UnboundedErrorMs
		}
	}
	if description == nil {
		w.described = nil
	} else if !isLate {
		w.handleDescription(call, shownAtMs, description)
	}
}

// handleDescription takes wire.Heartbeat.UnreportedFreeze, which is relative to shownAtMs.
func (w *Witness) handleDescription(call Call, shownAtMs int64, description *wire.Freeze) {
	isPlausible := description.StartedAtMs > -wire.MaxFreezeAgeMs/2 && description.GetEndedAtMs() <= 0
	// Every heartbeat repeats the newest freeze.
	isRepeated := w.newestDescribed != nil && shownAtMs+description.StartedAtMs+int64(description.DurationMs/2) <= w.newestDescribed.EndMs
	if !isPlausible || isRepeated || len(w.described) >= maxQueueLength {
		return
	}
	known := &wire.Freeze{
		StartedAtMs: shownAtMs + description.StartedAtMs, DurationMs: description.DurationMs, Cause: description.Cause,
		Source: description.Source, Unfinished: description.Unfinished, IsStartUnknown: description.IsStartUnknown, Estimated: true,
	}
	wait := known.ListObservations(call.ViewerGeneration)[0]
	wait.IsApproximate = description.IsApproximate && !wait.IsFirstWait()
	w.described, w.newestDescribed = append(w.described, wait), wait.CloneVT()
	if call.HasEnded {
		w.described = w.addEndedBefore(w.described, call.Now)
	}
}

// trackViewer queues the last picture when the grant names another instance of the expert.
func (w *Witness) trackViewer(call Call) {
	if call.ViewerGeneration == w.viewerGeneration {
		return
	}
	if w.viewerGeneration = call.ViewerGeneration; w.picture != nil {
		last := w.picture.CloneVT()
		if !w.isLate() {
			last.LastBeforeGeneration = call.ViewerGeneration
		}
		w.add(last)
	}
	w.orphaned, w.described, w.orphanedUntil = append(w.orphaned, w.described...), nil, call.Now+reportDelay
}

// Advance implements Observer.
func (w *Witness) Advance(call Call) {
	w.clock.DetectSleep(call.Now)
	w.trackViewer(call)
	isFinal := call.HasEnded || call.IsLeaving && call.IsLeaveConfirmed
	if isFinal || call.IsLeaving || call.Now >= w.orphanedUntil {
		w.orphaned = w.addEndedBefore(w.orphaned, call.Now)
	}
	switch {
	case isFinal:
		w.described = w.addEndedBefore(w.described, call.Now)
	case call.IsLeaving:
		w.described = w.addEndedBefore(w.described, call.Now-reportDelay)
	case call.HasPeerLeft:
		w.described = w.addEndedBefore(w.described, call.Now-leaveReportDelay)
	}
	isMoving := w.picture != nil && call.Now-toDuration(w.picture.EndMs) < wire.MinFreezeDuration+call.RoundTrip/2
	w.hasLeftWithoutFreeze = w.hasLeftWithoutFreeze || call.IsLeaving && (call.IsLeaveConfirmed || isMoving)
	w.hasExpertLeft = call.HasPeerLeft
}

// addEndedBefore queues those of waits that ended before limit, and returns the others.
func (w *Witness) addEndedBefore(waits []*wire.Observation, limit time.Duration) []*wire.Observation {
	count := countEndedBefore(waits, limit)
	for _, wait := range waits[:count] {
		w.add(wait)
	}
	return waits[count:]
}

func countEndedBefore(waits []*wire.Observation, limit time.Duration) (count int) {
	for count < len(waits) && waits[count].EndMs <= limit.Milliseconds() {
		count++
	}
	return count
}

// FillHeartbeat implements Observer.
func (w *Witness) FillHeartbeat(time.Duration, *wire.Heartbeat) {}

// HasOpenFreeze implements Observer.
func (w *Witness) HasOpenFreeze() bool { return false }

// FillReport implements Observer.
func (w *Witness) FillReport(now time.Duration, report *wire.Report) {
	w.fillClock(now, report)
	if report.HasLeftWithoutFreeze = w.hasLeftWithoutFreeze || w.hasExpertLeft; w.picture != nil {
		report.PictureShownAtMs = w.clock.ConvertToMs(toDuration(w.picture.EndMs))
		report.PictureGeneration, report.IsPictureLate = w.picture.Generation, w.isLate()
	}
}

// UpdateState implements Observer. The state has the freezes that the expert has failed to report, and the picture before a stall.
func (w *Witness) UpdateState(call Call, state *wire.PeerState) bool {
	limit := call.Now - reportDelay
	if call.HasPeerLeft {
		limit = call.Now
	}
	unqueued := slices.Concat(w.orphaned, w.described[:countEndedBefore(w.described, limit)])
	picture := w.storedPicture
	if picture != nil && w.picture.EndMs-picture.EndMs >= wire.MinFreezeDuration.Milliseconds() {
		picture = nil
	} else if picture == nil && w.picture != nil && call.IsStalled && !w.isLate() && call.Now-toDuration(w.picture.EndMs) >= wire.MinFreezeDuration {
		picture = w.picture
	}
	if !w.isStoreOutdated && len(unqueued) == w.storedCount && picture == w.storedPicture {
		return false
	}
	if w.storedCount, w.storedPicture = len(unqueued), picture; picture != nil {
		unqueued = append(unqueued, picture)
	}
	w.store(call, state, unqueued)
	return true
}
