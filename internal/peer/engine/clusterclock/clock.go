// Package clusterclock relates an instance's monotonic clock to the shared clock of the signaling nodes.
package clusterclock

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// minSleepDuration is the least sleep that moves a date.
	minSleepDuration = 250 * time.Millisecond
	// maxSleepCount limits the sleeps that await a pong. Later ones are added to the last.
	maxSleepCount = 64
	// agreementTolerance is the difference within which the device's wall clock confirms a new shared clock.
	agreementTolerance = time.Second
)

// Sleep is a time for which the instance's clock stood still, until it read EndedAt.
type Sleep struct{ EndedAt, Duration time.Duration }

// Clock converts instants to the shared clock. Until a node has stated that, it uses the device's wall clock.
//
// A browser's monotonic clock stops while its device sleeps, and the device cannot tell that from a step of its wall
// clock. The next pong can: only after a sleep has the shared clock advanced too.
type Clock struct {
	// originMs is the time of the shared clock id at which the instance's clock read 0, and wallOriginMs the device's.
	originMs, wallOriginMs int64
	id                     uint32
	isMeasured             bool
	// announcedID is the newest ID in a pong. It becomes id with the first usable reading.
	announcedID uint32
	// changes relates id to earlier shared clocks, oldest first. The newest was measured at changedAt.
	changes   []*wire.ClockChange
	changedAt time.Duration
	// sleeps lists the times at which the instance's clock may have stopped since the newest pong.
	sleeps           []Sleep
	getPossibleSleep func() time.Duration
	// possibleSleepTotal is the newest result of getPossibleSleep.
	possibleSleepTotal time.Duration
}

// New returns the clock of an instance that starts at now. wallOriginMs is the device's Unix time at which the instance's
// clock read 0, state is what earlier instances have stored, and getPossibleSleep is clock.GetPossibleSleep.
func New(now time.Duration, wallOriginMs int64, state *wire.PeerState, getPossibleSleep func() time.Duration) *Clock {
	return &Clock{
		originMs: wallOriginMs + state.ClockCorrectionMs, wallOriginMs: wallOriginMs, id: state.ClockId,
		changes: state.PictureEvidence.GetClockChanges(), changedAt: now,
		getPossibleSleep: getPossibleSleep, possibleSleepTotal: getPossibleSleep(),
	}
}

// CopyTo stores what lets the next instance date its start before it reaches a node.
func (c *Clock) CopyTo(state *wire.PeerState) {
	state.ClockCorrectionMs, state.ClockId = c.originMs-c.wallOriginMs, c.id
}

// GetOriginMs returns the shared clock's time at which the instance's clock read 0.
func (c *Clock) GetOriginMs() int64 { return c.originMs }

// GetID returns the ID of the shared clock, or 0 if no node has stated one.
func (c *Clock) GetID() uint32 { return c.id }

// ConvertToMs returns the shared clock's time at instant, or 0 if no node has stated it to this instance.
func (c *Clock) ConvertToMs(instant time.Duration) int64 {
	if !c.isMeasured {
		return 0
	}
	return c.originMs + instant.Milliseconds()
}

// IsSettled reports whether a node has stated the time since the start and since the last possible sleep.
func (c *Clock) IsSettled() bool { return c.isMeasured && len(c.sleeps) == 0 }

// ListChanges returns the known differences between shared clocks, unless the newest is from before since.
func (c *Clock) ListChanges(since time.Duration) []*wire.ClockChange {
	if c.changedAt < since {
		return nil
	}
	return c.changes
}

// DetectSleep must precede the first use of now after a sleep.
func (c *Clock) DetectSleep(now time.Duration) {
	total := c.getPossibleSleep()
	switch duration := total - c.possibleSleepTotal; {
	case duration < minSleepDuration:
	case !c.isMeasured:
		// The first pong would also confirm the correction of a slow wall clock.
	case len(c.sleeps) == maxSleepCount:
		c.sleeps[maxSleepCount-1].Duration += duration
	default:
		c.sleeps = append(c.sleeps, Sleep{now, duration})
	}
	c.possibleSleepTotal = total
}

// HandlePong takes the pong of message, which may have none. It returns the sleeps that the pong confirms. The
// caller must move each instant that precedes one back by its duration.
func (c *Clock) HandlePong(now time.Duration, message *wire.ServerMessage) (confirmed []Sleep) {
	c.DetectSleep(now)
	sentAt := time.Duration(message.Pong)
	c.announcedID = cmp.Or(message.PongClockId, c.announcedID)
	// A node that has just started omits the offset until it has compared its clock with another's.
	if sentAt <= 0 || sentAt > now || message.PongTimeMs <= 0 || message.PongClockOffsetMs == nil ||
		len(c.sleeps) > 0 && sentAt < c.sleeps[len(c.sleeps)-1].EndedAt {
		return nil
	}
	// The node read its clock between the ping and the pong. A slow answer therefore changes nothing.
	timeMs, previousOriginMs := message.PongTimeMs-*message.PongClockOffsetMs, c.originMs
	earliestMs, latestMs := timeMs-now.Milliseconds(), timeMs-sentAt.Milliseconds()
	if sleptMs := c.originMs + c.sumSleeps().Milliseconds(); c.originMs < earliestMs && sleptMs <= latestMs {
		// The bound alone would shorten the sleeps by the time that the pong has taken.
		c.originMs = sleptMs
	}
	c.originMs = min(max(c.originMs, earliestMs), latestMs)
	missed := time.Duration(c.originMs-previousOriginMs) * time.Millisecond
	if id := c.announcedID; id != 0 && id != c.id {
		missed = c.changeID(now, id, missed)
	}
	for _, sleep := range c.sleeps {
		if sleep.Duration = min(sleep.Duration, missed); sleep.Duration >= minSleepDuration {
			confirmed, missed = append(confirmed, sleep), missed-sleep.Duration
		}
	}
	c.sleeps, c.isMeasured = nil, true
	return confirmed
}

func (c *Clock) sumSleeps() (total time.Duration) {
	for _, sleep := range c.sleeps {
		total += sleep.Duration
	}
	return total
}

// changeID follows the first reading of another shared clock, which leads the expected one by lead. It records the
// step if the monotonic clock spans both, or if the wall clock shows that there was none. It returns the time slept.
func (c *Clock) changeID(now time.Duration, id uint32, lead time.Duration) (slept time.Duration) {
	if lead.Abs() > agreementTolerance {
		slept = c.sumSleeps()
	}
	if step := lead - slept; c.id != 0 && (c.IsSettled() || step.Abs() <= agreementTolerance) {
		kept := c.changes[max(0, len(c.changes)+1-wire.MaxClockChangeCount):]
		c.changes, c.changedAt = slices.Concat(kept, []*wire.ClockChange{{PreviousId: c.id, Id: id, StepMs: step.Milliseconds()}}), now
	}
	c.id = id
	return slept
}
