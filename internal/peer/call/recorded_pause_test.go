package call_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// requireNoUploadChunks also covers the objects that readStoredMedia skips.
func (c *recordedCall) requireNoUploadChunks() {
	sizes, err := c.bucket.ListObjects(c.t.Context(), "calls/")
	require.NoError(c.t, err)
	for key, size := range sizes {
		require.True(c.t, strings.Contains(key, "/recording/") || size < 2000, "%s has %d bytes", key, size)
	}
}

func TestStorageHasAnOutageExceptForAStopOrAnExpertsPauseInIt(t *testing.T) {
	for _, access := range []link{cellular, geo} {
		for _, isStop := range []bool{true, false} {
			// The SFU dies this long after the start of the interruption: before it has stored any of it, during it, after it, or never.
			for _, killDelay := range []time.Duration{time.Second, 8 * time.Second, 26 * time.Second, time.Hour} {
				t.Run(fmt.Sprint(access, " stop ", isStop, " ", killDelay), func(t *testing.T) {
					runRecordedCall(t, recordingOptions{access: access}, func(_ *testing.T, c *recordedCall) {
						checkInterruptedOutage(c, isStop, killDelay)
					})
				})
			}
		}
	}
}

func checkInterruptedOutage(c *recordedCall, isStop bool, killDelay time.Duration) {
	setInterrupted := func(isInterrupted bool) {
		if isStop {
			c.changeCall(&registry.CallChange{SetRecording: new(!isInterrupted)})
		} else {
			c.expert.applyAction(wire.Setting_PAUSE_VIDEO, isInterrupted)
		}
	}
	outageStart, start := c.runOutage(25 * time.Second)
	setInterrupted(true)
	c.expert.schedule(killDelay, func() { c.findSFU(c.getCall().Sfu).kill() })
	_, end := c.runOutage(20 * time.Second)
	setInterrupted(false)
	_, outageEnd := c.runOutage(15 * time.Second)
	c.RunFor(10 * time.Second)
	c.finishCall()

	all, _ := c.readStoredMedia()
	require.Empty(c.t, selectTimes(all.pictures, start, end))
	c.requireNoUploadChunks()
	c.requireFilledOutage(all, end+2*time.Second, outageEnd)
	keptUntil := start - time.Second
	if isStop {
		require.Empty(c.t, selectTimes(all.speech, start, end))
	} else {
		require.LessOrEqual(c.t, measureLongestGap(all.speech, outageStart, outageEnd), speechInterval)
		if killDelay < end-start {
			keptUntil -= 15 * time.Second
		}
	}
	require.Empty(c.t, c.listLostPictures(all, outageStart, keptUntil))
}

func TestStorageHasNothingThatADistantDeviceCapturedBeforeItLearnedOfAStopOrAPause(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: geo}, func(t *testing.T, c *recordedCall) {
		pausedAt := c.Now()
		c.expert.applyAction(wire.Setting_PAUSE_VIDEO, true)
		c.RunFor(10 * time.Second)
		resumedAt := c.Now()
		c.expert.applyAction(wire.Setting_PAUSE_VIDEO, false)
		c.RunFor(10 * time.Second)
		stoppedAt := c.Now()
		c.changeCall(&registry.CallChange{SetRecording: new(false)})
		c.RunFor(10 * time.Second)
		c.finishCall()
		all, _ := c.readStoredMedia()
		require.NotEmpty(t, selectTimes(all.pictures, resumedAt, stoppedAt))
		require.Empty(t, selectTimes(all.pictures, pausedAt, resumedAt))
		require.Empty(t, selectTimes(slices.Concat(all.pictures, all.speech), stoppedAt, c.Now()))
	})
}

func TestLongTimeWithoutAnSFUCountsAsPausedOnlyIfTheExpertsPausedOnBothSides(t *testing.T) {
	for _, isPausedThroughout := range []bool{true, false} {
		runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
			_, start := c.runOutage(25 * time.Second)
			c.expert.applyAction(wire.Setting_PAUSE_VIDEO, true)
			c.runOutage(10 * time.Second)
			c.expert.applyAction(wire.Setting_PAUSE_VIDEO, isPausedThroughout)
			_, killedAt := c.runOutage(10 * time.Second)
			c.findSFU(c.getCall().Sfu).kill()
			c.isFrozen = true
			_, pausedAgainAt := c.runOutage(time.Minute)
			c.expert.applyAction(wire.Setting_PAUSE_VIDEO, true)
			c.isFrozen = false
			_, end := c.runOutage(30 * time.Second)
			c.expert.applyAction(wire.Setting_PAUSE_VIDEO, false)
			c.RunFor(time.Minute)
			c.finishCall()

			all, _ := c.readStoredMedia()
			if !isPausedThroughout {
				require.Empty(t, c.listLostPictures(all, killedAt, pausedAgainAt-16*time.Second))
				start = pausedAgainAt
			}
			require.Empty(t, selectTimes(all.pictures, start, end))
		})
	}
}
