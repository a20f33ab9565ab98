package channel

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// probePingCount pings give a region's round trip. The fastest one counts, which leaves out loss and most jitter.
	probePingCount = 3
	// surveyTimeout is extended by surveyRoundTripCount round trips: the handshakes and the pings.
	surveyTimeout, surveyRoundTripCount = 2 * time.Second, 4 + probePingCount
	// firstSurveyDelay keeps the survey out of a join whose first round of dials has found the nearest region.
	firstSurveyDelay = 1500 * time.Millisecond
	// surveyInterval is the mean least time between two surveys. It doubles, up to maxBackoffDoublings
	// times, with each one that finds no other nearer region.
	surveyInterval = 8 * time.Second
	// maxRoundTripDrift is how far the socket's round trip may be from its region's before the peer may have moved.
	maxRoundTripDrift = 60 * time.Millisecond
	// minMigrationGain is the least saving in round trip for which a working socket is replaced.
	minMigrationGain = 30 * time.Millisecond
	// joinPeriod is how long a new socket stays while no media flows. A change would lose the descriptions in flight.
	joinPeriod = 5 * time.Second
)

// survey measures the round trip to every region, with a short-lived socket to each that sends only pings.
type survey struct {
	// probes is empty between two surveys.
	probes           []probe
	deadline, nextAt time.Duration
	// backoffCount is the number of surveys since one last found a nearer region, destination.
	backoffCount int
	destination  string
	// nearerURL is the node that the socket is about to move to, or empty.
	nearerURL string
}

type probe struct {
	// id is 0 once the socket has closed.
	id              SocketID
	region, nodeURL string
	pingSentAt      time.Duration
	pongCount       int
	// roundTrip is clock.Never before the first pong.
	roundTrip time.Duration
}

// findProbe returns nil if id is not the socket of a probe.
func (s *survey) findProbe(id SocketID) *probe {
	if index := slices.IndexFunc(s.probes, func(p probe) bool { return p.id == id }); index >= 0 {
		return &s.probes[index]
	}
	return nil
}

// handleProbeOpened, handleProbeClosed and handleProbeMessage return false if id is not the socket of a probe.
func (c *Channel) handleProbeOpened(now time.Duration, id SocketID) bool {
	p := c.regions.survey.findProbe(id)
	if p != nil {
		c.sendProbePing(now, p)
	}
	return p != nil
}

func (c *Channel) handleProbeClosed(id SocketID) bool {
	p := c.regions.survey.findProbe(id)
	if p != nil {
		p.id = 0
	}
	return p != nil
}

func (c *Channel) handleProbeMessage(now time.Duration, id SocketID, message *wire.ServerMessage) bool {
	r := &c.regions
	p := r.survey.findProbe(id)
	if p == nil {
		return false
	}
	if message.Pong == 0 || message.Pong != uint64(p.pingSentAt) {
		c.closeProbe(p)
		return true
	}
	p.roundTrip = min(p.roundTrip, now-p.pingSentAt)
	if r.roundTrips == nil {
		// The first region to answer is the nearest, and a join may be waiting for it.
		r.setRoundTrip(p.region, p.roundTrip)
	}
	if p.pongCount++; p.pongCount < probePingCount {
		c.sendProbePing(now, p)
	} else {
		c.closeProbe(p)
	}
	return true
}

func (c *Channel) sendProbePing(now time.Duration, p *probe) {
	p.pingSentAt = now
	c.output.SendMessage(p.id, &wire.ClientMessage{Ping: uint64(now)})
}

func (c *Channel) closeProbe(p *probe) {
	if p.id != 0 {
		c.output.CloseSocket(p.id)
		p.id = 0
	}
}

func (c *Channel) cancelSurvey() {
	s := &c.regions.survey
	for index := range s.probes {
		c.closeProbe(&s.probes[index])
	}
	s.probes, s.nearerURL = nil, ""
}

// advanceSurvey returns when it must be called again.
func (c *Channel) advanceSurvey(now time.Duration) time.Duration {
	s := &c.regions.survey
	if s.probes != nil {
		if now < s.deadline && slices.ContainsFunc(s.probes, func(p probe) bool { return p.id != 0 }) {
			return s.deadline
		}
		c.finishSurvey(now)
	}
	if s.nearerURL != "" && len(c.dials.pending) == 0 && (c.media.state.isFlowing() || now-c.socket.openedAt >= joinPeriod) {
		// The working socket stays until this dial completes.
		c.media.migrationID, s.nearerURL = c.startDial(now, s.nearerURL, 0, c.getDialTimeout()), ""
	}
	isWorking := c.socket.id != 0 && !c.isTunnelled() && c.heardAt >= c.socket.openedAt && c.media.state != MediaSilent
	if c.nodes.regions == nil || now < s.nextAt || !isWorking || c.backoff.nodeDelay > 0 || !c.needsSurvey() {
		return clock.Never
	}
	// The interval starts now, so that a survey that a new socket cancels is not repeated at once.
	s.deadline, s.nextAt = now+surveyTimeout+surveyRoundTripCount*c.socket.roundTrip, now+surveyInterval/2
	for _, region := range c.nodes.regions {
		c.dials.lastID++
		p := probe{id: c.dials.lastID, region: region, nodeURL: c.nodes.selectInRegion(region, ""), roundTrip: clock.Never}
		s.probes = append(s.probes, p)
		c.output.DialSocket(p.id, p.nodeURL, c.socket.uplink, 0)
	}
	return s.deadline
}

// needsSurvey reports whether a region is unmeasured, the socket is not in the nearest one, or the peer may have moved.
func (c *Channel) needsSurvey() bool {
	r := &c.regions
	if slices.ContainsFunc(c.nodes.regions, func(region string) bool { return r.getRoundTrip(region) == clock.Never }) {
		return true
	}
	expected := r.getRoundTrip(c.getSocketRegion())
	return expected-r.roundTrips[0].roundTrip >= minMigrationGain ||
		(c.socket.roundTrip-expected).Abs() >= maxRoundTripDrift
}

// finishSurvey records the results, and chooses a new node if a region that has answered is nearer.
func (c *Channel) finishSurvey(now time.Duration) {
	r, s := &c.regions, &c.regions.survey
	r.roundTrips = slices.DeleteFunc(r.roundTrips, func(entry regionRoundTrip) bool {
		return !slices.Contains(c.nodes.regions, entry.region)
	})
	nearest := probe{roundTrip: clock.Never}
	for _, p := range s.probes {
		if p.pongCount > 0 {
			r.setRoundTrip(p.region, p.roundTrip)
			r.setIsolated(p.region, false)
		}
		if p.roundTrip < nearest.roundTrip {
			nearest = p
		}
	}
	c.cancelSurvey()
	interval := surveyInterval << min(s.backoffCount, maxBackoffDoublings)
	s.nextAt = now + c.drawGap(interval)
	s.backoffCount++
	if nearest.pongCount > 0 && nearest.roundTrip <= r.getRoundTrip(c.getSocketRegion())-minMigrationGain {
		s.nearerURL = nearest.nodeURL
		// A node that answers pings but refuses sockets must not attract them at the shortest interval.
		if nearest.region != s.destination {
			s.destination, s.backoffCount = nearest.region, 0
		}
	}
}
