package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

func TestDeviceThatFindsTheNetworkLateDoesNotReplaceALaterOne(t *testing.T) {
	checkLateDevice(t, false)
	checkLateDevice(t, true)
}

func checkLateDevice(t *testing.T, stopsClock bool) {
	runSession(t, func(sim *simulator, s *session) {
		// The first device stops before its first hello.
		s.field.startInstance()
		older := s.field.getNewestInstance()
		resume := older.suspendInstance(stopsClock)
		sim.RunFor(10 * time.Second)
		s.field.disks = append(s.field.disks, memoryfs.New(sim.Random))
		s.field.startInstance()
		newer := s.field.getNewestInstance()
		sim.RunFor(joinDuration)
		resume()
		sim.RunFor(joinDuration)
		assert.Equal(t, wire.Status_HEALTHY, newer.status.Status)
		assert.Equal(t, wire.Reason_REPLACED, older.status.Reason)
	})
}
