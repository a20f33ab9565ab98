package call_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestSegmentsHaveNoPictureFromAStopOrAnExpertsPauseInAnOutage(t *testing.T) {
	const message = "pictures in the stored segments"
	for name, interrupt := range map[string]func(*recordedCall){
		"stop":  func(c *recordedCall) { c.changeCall(&registry.CallChange{SetRecording: new(false)}) },
		"pause": func(c *recordedCall) { c.expert.applyAction(wire.Setting_PAUSE_VIDEO, true) },
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, message)
			runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
				c.runOutage(3 * time.Second)
				interrupt(c)
				start, end := c.runOutage(10 * time.Second)
				c.RunFor(20 * time.Second)
				c.finishCall()
				all, _ := c.readStoredMedia()
				require.Empty(t, selectTimes(all.pictures, start+time.Second, end), message)
			})
		})
	}
}

func TestSegmentsHaveNoPictureOfAnInstanceThatStartsAfterAStop(t *testing.T) {
	const message = "pictures in the stored segments"
	knownissue.ExpectFailure(t, message)
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		c.field.isKilled = true
		c.changeCall(&registry.CallChange{SetRecording: new(false)})
		c.RunFor(10 * time.Second)
		startedAt := c.Now()
		c.field = c.field.reloadDevice()
		c.disk.attachDevice(c.field)
		c.RunFor(10 * time.Second)
		require.False(t, c.field.status.IsRecorded)
		c.finishCall()
		all, _ := c.readStoredMedia()
		require.Empty(t, selectTimes(all.pictures, startedAt, c.Now()), message)
	})
}
