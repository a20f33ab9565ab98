package leader

import (
	"cmp"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/freezetrend"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// maxTransit bounds the time that a message can have waited in a socket or in a paused node, because its
// sender would have replaced the socket by then. A greater difference between the clocks is an error of one.
const maxTransit = time.Minute

// sharedClockFormat is the first registry format that dates freezes by the shared clock.
const sharedClockFormat = 4

// readRegistryClock returns the time by which the registry dates freezes, and the wall clock's lead over it.
func (s *shard) readRegistryClock() (registryTime time.Time, offsetMs int64) {
	if s.leader.formatVersion < sharedClockFormat {
		return s.config.Clock.GetWallTime(), 0
	}
	return s.readSharedClock()
}

func (s *shard) readSharedClock() (sharedTime time.Time, offsetMs int64) {
	wallTime := s.config.Clock.GetWallTime()
	offsetMs, _ = s.config.SharedClock.GetOffsetMs()
	return wallTime.Add(-time.Duration(offsetMs) * time.Millisecond), offsetMs
}

// convertRegistryTime returns the instant of timeMs, a result of convertToRegistryMs. It is now at the latest.
func (s *shard) convertRegistryTime(timeMs int64, now time.Time) time.Time {
	registryTime, _ := s.readRegistryClock()
	return now.Add(-max(registryTime.Sub(time.UnixMilli(timeMs)), 0))
}

// convertToRegistryMs returns the date of instant, and wire.Freeze.ClockOffsetMs for it.
func (s *shard) convertToRegistryMs(instant time.Time) (timeMs, offsetMs int64) {
	registryTime, offsetMs := s.readRegistryClock()
	return registryTime.Add(instant.Sub(s.config.Clock.Now())).UnixMilli(), offsetMs
}

// convertPeerTime returns the instant of timeMs, a time on the shared clock in a message that arrived at arrivedAt.
// It is zero if timeMs is 0, or if it is too far from arrivedAt for clocks that agree.
func (s *session) convertPeerTime(timeMs int64, arrivedAt time.Time) time.Time {
	sharedTime, _ := s.shard.readSharedClock()
	age := sharedTime.Add(arrivedAt.Sub(s.shard.config.Clock.Now())).Sub(time.UnixMilli(timeMs))
	if age < -wire.MinFreezeDuration || age > maxTransit {
		return time.Time{}
	}
	return arrivedAt.Add(-max(age, 0))
}

// findDeparture returns when a peer sent a message that it dated sentAtMs, or arrivedAt if that is unknown.
func (s *session) findDeparture(sentAtMs int64, arrivedAt time.Time) time.Time {
	return cmp.Or(s.convertPeerTime(sentAtMs, arrivedAt), arrivedAt)
}

// advancePeerClock moves the peer's clock in report, which reached a gateway at arrivedAt, from its departure to now.
func (s *session) advancePeerClock(report *wire.RecordFreezes, arrivedAt time.Time) {
	sentAt := s.findDeparture(report.ClockOriginMs+report.PeerClockMs, arrivedAt)
	report.PeerClockMs += s.shard.config.Clock.Now().Sub(sentAt).Milliseconds()
	report.ClockOriginMs = 0
}

// completeFreezes adds what only the leader knows to a command that may record a freeze.
func (s *session) completeFreezes(command *registry.Command) {
	reported := command.Request.GetRequest().GetRecordFreezes().GetFreezes()
	if command.FreezeEstimate != nil || reported != nil {
		command.SessionAgeMs = s.shard.config.Clock.Now().Sub(s.createdAt).Milliseconds()
	}
	for _, freeze := range reported {
		if route := freeze.RouteBefore; route != nil {
			abbreviation := route.RelayId
			if route.RelayId = s.expandRelayID(abbreviation); freeze.SizeVT() > wire.MaxFreezeSize {
				route.RelayId = abbreviation
			}
		}
	}
}

// expandRelayID reverses wire.AbbreviateRelayID, if this node knows the relay.
func (s *session) expandRelayID(abbreviation string) string {
	for id := range s.shard.leader.relays.relays {
		if len(id) > wire.MaxFreezeRelayIDSize && wire.AbbreviateRelayID(id) == abbreviation {
			return id
		}
	}
	return abbreviation
}

// publishFreezes counts the freezes that have been recorded since the last call. They do not change the version.
func (s *session) publishFreezes() {
	count := s.state.Freezes.GetCount()
	if count == s.publishedFreezeCount {
		return
	}
	for _, freeze := range s.state.ListFreezes(int(count - s.publishedFreezeCount)) {
		histogram := s.shard.leader.recoveredFreezes
		if freeze.Unfinished {
			histogram = s.shard.leader.unfinishedFreezes
		}
		histogram.AddFreeze(freeze.DurationMs)
		s.addToTrend(freeze)
	}
	s.publishedFreezeCount = count
	s.setSize(s.shard.registry.MeasureSession(s.state))
}

// getLatestFreeze returns the estimate of the freeze in progress, or else the latest recorded one, or nil.
func (s *session) getLatestFreeze() (freeze *wire.Freeze, isOpen bool) {
	if open := s.estimateOpenFreeze(); open != nil && s.state.ExcludeRecorded(open) {
		return open, true
	}
	return s.state.Freezes.GetLatest(), false
}

// getLongestFreezeMs includes the freeze in progress.
func (s *session) getLongestFreezeMs() uint32 {
	latest, _ := s.getLatestFreeze()
	return max(s.state.GetLongestFreezeMs(), latest.GetDurationMs())
}

func (s *session) addToTrend(freeze *wire.Freeze) {
	names := map[nodewire.FreezeDimension]string{
		nodewire.FreezeDimension_BY_REGION: s.getFieldRegion(), nodewire.FreezeDimension_BY_SITE: s.getSite(),
		nodewire.FreezeDimension_BY_RELAY:  s.expandRelayID(freeze.RouteBefore.GetRelayId()),
		nodewire.FreezeDimension_BY_SOURCE: "",
	}
	if freeze.Source != wire.FreezeSource_NO_FREEZE_SOURCE {
		names[nodewire.FreezeDimension_BY_SOURCE] = strings.ToLower(freeze.Source.String())
	}
	s.shard.leader.freezeTrend.AddFreeze(s.shard.config.Clock.GetWallTime(), freezetrend.Freeze{
		SessionID: s.state.Id, StartedAt: time.UnixMilli(freeze.GetWallStartMs()), DurationMs: freeze.DurationMs, Names: names,
	})
}

// getSite returns the site label of the technician's token, or else of the expert's.
func (s *session) getSite() string { return cmp.Or(s.state.Field.GetSite(), s.state.Expert.GetSite()) }

// getFieldRegion returns the region that is nearest to the technician, or "" if it is unknown.
func (s *session) getFieldRegion() string {
	if s.placement.location == nil {
		return ""
	}
	field := s.placement.location.peers[0]
	if roundTrips := field.GetMeasured().GetRoundTrips(); len(roundTrips) > 0 {
		return wire.TruncateText(roundTrips[0].Region, wire.MaxFreezeRelayIDSize)
	}
	return field.GetGatewayRegion()
}

// GetFreezeTrend returns the freezes that this node has recorded. Any goroutine may call it.
func (l *Leader) GetFreezeTrend() *freezetrend.Trend { return &l.freezeTrend }
