package bandwidth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyPausesKeepALinkIntermittentWithoutBursts(t *testing.T) {
	for name, testCase := range map[string]struct {
		wasIntermittent, isIntermittent bool
		waitTime                        time.Duration
	}{
		"deep fade":           {true, true, time.Second},
		"steady at 64 kbit/s": {true, false, 150 * time.Millisecond},
		"regular link":        {false, false, time.Second},
	} {
		meter := spacingMeter{isIntermittent: testCase.wasIntermittent}
		if testCase.wasIntermittent {
			meter.intermittentUntil = tuned.memoryTime
		}
		for now := time.Second; now < 3*tuned.memoryTime; now += time.Second {
			meter.addPacket(now, spacedPacket{waitTime: testCase.waitTime, size: packetSize, isBacklogged: true}, 0, minRate)
		}
		assert.Equal(t, testCase.isIntermittent, meter.isIntermittent, name)
	}
}
