package call_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestRecordingLosesNoFrameOfAnOutageAnExpertsCrashOrAStoresRestart(t *testing.T) {
	for name, options := range map[string]recordingOptions{
		"cellular": {access: cellular}, "satellite": {access: geo}, "forwarded camera": {access: cellular, isForwarding: true},
	} {
		for options.seed = range uint64(2) {
			t.Run(fmt.Sprint(name, " ", options.seed), func(t *testing.T) {
				runRecordedCall(t, options, func(t *testing.T, c *recordedCall) {
					startedAt := c.Now()
					outageStart, outageEnd := c.runOutage(time.Minute)
					c.RunFor(5 * time.Second)
					c.expert.isKilled = true
					c.RunFor(5 * time.Second)
					c.storage.isDown = true
					c.RunFor(20 * time.Second)
					c.storage.isDown = false
					c.RunFor(20 * time.Second)
					endedAt := c.Now()
					c.finishCall()

					all, uploaded := c.readStoredMedia()
					c.requireFilledOutage(all, outageStart, outageEnd)
					// The planner may skip single pictures of a call that works.
					require.LessOrEqual(t, measureLongestGap(all.pictures, startedAt, endedAt), recording.MaxFrameGap)
					require.LessOrEqual(t, measureLongestGap(all.speech, startedAt, endedAt-time.Second), speechInterval)
					require.Empty(t, c.disk.progress, "the application is told of no upload")
					repeatedCount := len(all.pictures) - len(slices.Compact(slices.Clone(all.pictures)))
					require.Less(t, repeatedCount, len(uploaded.pictures)/5)
					// The bytes sent are those of all datagrams of both legs, and the bytes stored only those of frames and speech.
					sentRatio := float64(c.field.sentBytes) / float64(all.size)
					require.Less(t, sentRatio, 1.2)
					t.Logf("sent/stored %.3f, uploaded %d pictures of which %d repeat live ones, skipped live %d, buffer peak %d kB",
						sentRatio, len(uploaded.pictures), repeatedCount,
						len(c.listLostPictures(all, startedAt, endedAt-time.Second)), c.disk.peakSize/1000)
				})
			})
		}
	}
}

func TestFieldCrashInAnOutageLosesAtMostTwoSecondsBeyondItsDowntime(t *testing.T) {
	const downtime = 4 * time.Second
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		start, _ := c.runOutage(20 * time.Second)
		c.field.isKilled = true
		c.RunFor(downtime)
		c.field = c.field.reloadDevice()
		c.disk.attachDevice(c.field)
		_, end := c.runOutage(20 * time.Second)
		require.True(t, c.field.status.IsRecorded)
		// The second crash interrupts an upload.
		require.True(t, c.RunUntil(time.Minute, func() bool { return c.field.device.GetStatistics(c.field.Now()).AcknowledgedBytes > 500_000 }))
		c.field = c.field.reloadDevice()
		c.disk.attachDevice(c.field)
		c.RunFor(5 * time.Second)
		c.finishCall()

		all, uploaded := c.readStoredMedia()
		lostDuration := time.Duration(len(c.listLostPictures(all, start, end))) * frameInterval
		require.LessOrEqual(t, lostDuration, 2*time.Second)
		require.LessOrEqual(t, measureLongestGap(all.speech, start, end), downtime+2*time.Second)
		require.Len(t, slices.Compact(slices.Clone(uploaded.pictures)), len(uploaded.pictures), "pictures that were uploaded once")
		t.Logf("lost beyond the downtime: %v", lostDuration)
	})
}

func TestRecordingHasTheFramesThatADeadSFUHadNotStored(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		start := c.Now()
		c.storage.isDown = true
		c.RunFor(5 * time.Second)
		c.findSFU(c.getCall().Sfu).kill()
		c.storage.isDown = false
		killedAt := c.Now()
		c.RunFor(40 * time.Second)
		end := c.Now()
		c.finishCall()
		all, _ := c.readStoredMedia()
		require.Empty(t, c.listLostPictures(all, start, killedAt))
		require.LessOrEqual(t, measureLongestGap(all.pictures, start, end), recording.MaxFrameGap)
	})
}

func TestRecordingHasNothingOfAPauseOrMuteInAnOutage(t *testing.T) {
	for _, isForwarding := range []bool{false, true} {
		runRecordedCall(t, recordingOptions{access: cellular, isForwarding: isForwarding}, func(t *testing.T, c *recordedCall) {
			setChoices := func(value bool) {
				c.field.applyAction(wire.Setting_PAUSE_VIDEO, value)
				c.field.applyAction(wire.Setting_MUTE, value)
			}
			start, _ := c.runOutage(10 * time.Second)
			setChoices(true)
			pausedAt, resumedAt := c.runOutage(7 * time.Second)
			setChoices(false)
			_, end := c.runOutage(10 * time.Second)
			c.RunFor(5 * time.Second)
			c.finishCall()

			all, uploaded := c.readStoredMedia()
			require.Empty(t, selectTimes(all.pictures, pausedAt+1, resumedAt))
			require.Empty(t, selectTimes(all.speech, pausedAt+1, resumedAt))
			require.Empty(t, c.listLostPictures(all, start, pausedAt-encodingTime))
			c.requireFilledOutage(all, resumedAt+3*time.Second, end)
			offset := c.field.clockOffset
			require.ElementsMatch(t, []recording.Record{
				recording.BuildSpan(recording.KindPause, (offset + pausedAt).Truncate(time.Microsecond), offset+resumedAt),
				recording.BuildSpan(recording.KindMute, (offset + pausedAt).Truncate(time.Microsecond), offset+resumedAt),
			}, uploaded.spans)
		})
	}
}

func TestBackfillWaitsOnAMeteredUplinkAndOutlastsAnOperatorsEnd(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		setCost := func(cost wire.UplinkCost) {
			c.field.handleEvent(func(now time.Duration) { c.field.device.SetUplinkCost(now, "eth0", cost) })
		}
		c.field.device.SetMeteredFilesAllowed(true)
		setCost(wire.CostMetered)
		start, end := c.runOutage(20 * time.Second)
		c.waitForKind(true, c.field)
		healthyAt := c.Now()
		c.RunFor(30 * time.Second)
		c.field.requireHealthySince(healthyAt + 5*time.Second)
		require.NotEqual(t, wire.Reason_METERED_UPLINK, c.field.status.Reason)
		c.changeCall(&registry.CallChange{End: true})
		c.RunFor(30 * time.Second)
		require.Zero(t, c.field.device.GetStatistics(c.field.Now()).AcknowledgedBytes)
		require.Equal(t, wire.Reason_UPLOADS_PENDING, c.field.status.Reason)
		require.Greater(t, c.field.status.RecordingBacklogSize, int64(20*600_000/8))

		setCost(wire.CostUnmetered)
		c.waitForFieldStop()
		require.Equal(t, wire.Reason_OPERATOR_ENDED, c.field.status.Reason)
		all, _ := c.readStoredMedia()
		c.requireFilledOutage(all, start, end)
	})
}

func TestBackfillUsesOnlyTheNamedUplinksUntilTheUserAllowsAll(t *testing.T) {
	for _, released := range []dataplane.RecordingUplinks{{IsRestricted: true, Names: []string{"eth0"}}, {IsRestricted: true, IncludesMetered: true}} {
		runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
			setUplinks := func(uplinks dataplane.RecordingUplinks) {
				c.field.handleEvent(func(time.Duration) { c.field.device.SetRecordingUplinks(uplinks) })
			}
			setUplinks(dataplane.RecordingUplinks{IsRestricted: true, Names: []string{"wlan0"}})
			start, end := c.runOutage(10 * time.Second)
			c.RunFor(30 * time.Second)
			require.Zero(t, c.field.device.GetStatistics(c.field.Now()).AcknowledgedBytes)
			require.True(t, c.field.status.IsRecordingBacklogMetered)

			setUplinks(released)
			c.RunFor(time.Second)
			require.False(t, c.field.status.IsRecordingBacklogMetered)
			c.finishCall()
			all, _ := c.readStoredMedia()
			c.requireFilledOutage(all, start, end)
		})
	}
}

func TestLeaveWithAGapOnAMeteredUplinkStatesTheCauseAndOutlastsAClose(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		c.field.handleEvent(func(now time.Duration) { c.field.device.SetUplinkCost(now, "eth0", wire.CostMetered) })
		start, end := c.runOutage(10 * time.Second)
		c.waitForKind(true, c.field)
		c.field.applyAction(wire.Setting_LEAVE, true)
		c.RunFor(30 * time.Second)
		require.Equal(t, wire.Reason_UPLOADS_PENDING, c.field.status.Reason)
		require.Contains(t, c.field.status.Detail, "not metered")

		c.field.handleEvent(func(now time.Duration) { c.field.device.Close(now) })
		require.True(t, c.RunUntil(5*time.Second, func() bool { return c.field.isStopped }))
		c.field = c.field.reloadDevice()
		c.disk.attachDevice(c.field)
		c.waitForFieldStop()
		all, _ := c.readStoredMedia()
		c.requireFilledOutage(all, start, end)
	})
}

func TestInstanceThatStartsOfflineKeepsNothingOfAnEarlierPauseOrMute(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		c.runOutage(5 * time.Second)
		c.field.applyAction(wire.Setting_PAUSE_VIDEO, true)
		c.field.applyAction(wire.Setting_MUTE, true)
		pausedAt, _ := c.runOutage(2 * time.Second)
		c.field = c.field.reloadDevice()
		c.disk.attachDevice(c.field)
		c.runOutage(5 * time.Second)
		require.True(t, c.field.status.IsRecorded)
		c.RunFor(10 * time.Second)
		c.finishCall()
		all, uploaded := c.readStoredMedia()
		require.NotEmpty(t, uploaded.pictures)
		require.Empty(t, selectTimes(slices.Concat(all.pictures, all.speech), pausedAt+1, c.Now()))
	})
}

func TestOperatorsEndDuringAnOutageKeepsTheOutage(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		start, end := c.runOutage(20 * time.Second)
		c.changeCall(&registry.CallChange{End: true})
		c.runOutage(10 * time.Second)
		c.waitForFieldStop()
		all, _ := c.readStoredMedia()
		require.Empty(t, c.listLostPictures(all, start, end))
		require.Empty(t, selectTimes(slices.Concat(all.pictures, all.speech), end+frameInterval, c.Now()))
	})
}

func TestRecordedCallWithoutAGapUploadsNothing(t *testing.T) {
	for _, access := range []link{cellular, geo} {
		// Packet loss can cause a gap.
		access.loss = 0
		runRecordedCall(t, recordingOptions{access: access}, func(t *testing.T, c *recordedCall) {
			for _, setting := range []wire.Setting{wire.Setting_MUTE, wire.Setting_PAUSE_VIDEO} {
				c.field.applyAction(setting, true)
				c.RunFor(2 * time.Second)
				c.field.applyAction(setting, false)
				c.RunFor(15 * time.Second)
			}
			leftAt := c.Now()
			c.finishCall()
			_, uploaded := c.readStoredMedia()
			require.Zero(t, uploaded.size)
			t.Logf("stopped %v after the leave, buffer peak %d kB", c.Now()-leftAt-5*time.Second, c.disk.peakSize/1000)
			require.Less(t, c.disk.peakSize, 15*600_000/8)
		})
	}
}

func TestFileOfTheApplicationStopsTheBackfill(t *testing.T) {
	runRecordedCall(t, recordingOptions{access: cellular}, func(t *testing.T, c *recordedCall) {
		getSentSize := func() uint64 { return c.field.device.GetStatistics(c.field.Now()).AcknowledgedBytes }
		c.expert.applyAction(wire.Setting_LEAVE, true)
		start, end := c.runOutage(time.Minute)
		require.True(t, c.RunUntil(time.Minute, func() bool { return getSentSize() > 500_000 }))
		// It is larger than the upload, which would otherwise go first.
		content, sizeBefore := make([]byte, 10_000_000), getSentSize()
		c.disk.files["scan"] = content
		c.field.handleEvent(func(now time.Duration) {
			require.NoError(t, c.field.device.SendFile(now, &wire.OutgoingFile{Id: 7, Source: "scan", File: catalogtest.DescribeFile(string(content))}))
		})
		require.True(t, c.RunUntil(5*time.Minute, func() bool {
			return slices.ContainsFunc(c.disk.progress, func(progress transfer.Progress) bool { return progress.SavedBytes == uint64(len(content)) })
		}))
		require.Less(t, getSentSize()-sizeBefore, uint64(len(content)+100_000))
		c.finishCall()
		all, _ := c.readStoredMedia()
		c.requireFilledOutage(all, start, end)
	})
}

func TestBackfillWaitsUntilTheCallsEndOnALinkThatLimitsTheVideo(t *testing.T) {
	narrow := link{30 * time.Millisecond, 500_000, 0}
	runRecordedCall(t, recordingOptions{access: narrow}, func(t *testing.T, c *recordedCall) {
		start, end := c.runOutage(10 * time.Second)
		c.RunFor(time.Minute)
		require.Zero(t, c.field.device.GetStatistics(c.field.Now()).AcknowledgedBytes)
		require.Positive(t, c.field.status.RecordingBacklogSize)
		c.finishCall()
		all, _ := c.readStoredMedia()
		c.requireFilledOutage(all, start, end)
	})
}

func TestFullBufferKeepsTheStartOfAnOutage(t *testing.T) {
	const maxSize = 2_000_000
	runRecordedCall(t, recordingOptions{access: cellular, maxBufferSize: maxSize}, func(t *testing.T, c *recordedCall) {
		start, end := c.runOutage(time.Minute)
		c.RunFor(30 * time.Second)
		laterStart, laterEnd := c.runOutage(5 * time.Second)
		c.RunFor(10 * time.Second)
		c.finishCall()
		all, _ := c.readStoredMedia()
		require.LessOrEqual(t, c.disk.peakSize, maxSize)
		require.Empty(t, c.listLostPictures(all, start, start+15*time.Second))
		require.Empty(t, selectTimes(all.pictures, start+40*time.Second, end-time.Second))
		c.requireFilledOutage(all, laterStart, laterEnd)
	})
}
