package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

func TestPongDeadlineFollowsThePauseOfAFadingLink(t *testing.T) {
	for name, test := range map[string]struct {
		heldTime, expectedDialTime time.Duration
		hasNewAddress              bool
	}{
		"no pause":                {expectedDialTime: 2500 * time.Millisecond},
		"a pause of 6 s":          {heldTime: 6 * time.Second, expectedDialTime: 8500 * time.Millisecond},
		"pauses without end":      {heldTime: time.Minute, expectedDialTime: 17500 * time.Millisecond},
		"a pause and new address": {heldTime: time.Minute, hasNewAddress: true, expectedDialTime: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.SetMedia(f.now, channel.MediaFlowing, "wifi")
			f.answerPingsFor(10*time.Second, 1)
			if test.hasNewAddress {
				f.HandleAddressChange(f.now)
			}
			f.Submit(0, &wire.Request{})
			startedAt := f.now
			for len(f.dialedURLs) == 1 {
				if f.now < startedAt+test.heldTime {
					f.HandleHeldLink(f.now)
				}
				f.advanceBy(10 * time.Millisecond)
			}
			require.InDelta(t, test.expectedDialTime, f.now-startedAt, float64(100*time.Millisecond))
		})
	}
}
