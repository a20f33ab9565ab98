package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry/timeline"
)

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

// convertToReading returns instant on the shared clock.
func (s *shard) convertToReading(instant time.Time) timeline.Reading {
	sharedTime, _ := s.readSharedClock()
	return timeline.Reading{ClockID: s.config.SharedClock.GetID(), TimeMs: sharedTime.Add(instant.Sub(s.config.Clock.Now())).UnixMilli()}
}
