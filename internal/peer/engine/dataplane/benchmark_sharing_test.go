package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	relayserver "github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/wire"
)

// sampleSaveGap returns a function that gives the longest time from now on in which a session has saved no chunk.
func (s *simulation) sampleSaveGap(sessions []*session) func() time.Duration {
	var longestGap time.Duration
	for _, session := range sessions {
		savedSize, savedAt := session.expert.savedSize, s.Now()
		s.ScheduleEvery(100*ms, func() {
			if longestGap = max(longestGap, s.Now()-savedAt); session.expert.savedSize > savedSize {
				savedSize, savedAt = session.expert.savedSize, s.Now()
			}
		})
	}
	return func() time.Duration { return longestGap }
}

// measureSiteFiles measures the first minute of sessionCount calls on link, of which fileCount also upload a file.
func measureSiteFiles(link properties, sessionCount, fileCount int) measurement {
	return func(s *simulation) metrics {
		shared, sessions := s.newUplink(link), make([]*session, sessionCount)
		for index := range sessions {
			sessions[index] = s.newSession(shared)
			sessions[index].startCamera()
			s.RunFor(s.DrawDuration(time.Second))
		}
		uploads := sessions[sessionCount-fileCount:]
		for _, upload := range uploads {
			upload.sendFile(upload.field, 1<<30, 4)
		}
		getSaveGap := s.sampleSaveGap(uploads)
		result := s.measureCalls(sessions, func() { s.RunFor(time.Minute) })
		result["file-kbps"] *= float64(sessionCount) / 4 / float64(fileCount)
		result["save-gap-s"] = getSaveGap().Seconds()
		return result
	}
}

// measureCallsBesideUpload measures callCount calls that share link with a session without video.
func measureCallsBesideUpload(link properties, callCount int) measurement {
	return func(s *simulation) metrics {
		shared, calls := s.newUplink(link), make([]*session, callCount)
		upload := s.startUpload(shared)
		for index := range calls {
			s.RunFor(s.DrawDuration(2 * time.Second))
			calls[index] = s.newSession(shared)
			calls[index].startCamera()
		}
		var goodput float64
		result := s.measureCalls(calls, func() { goodput = upload.measureGoodput(time.Minute, link.Rate) })
		result["file-kbps"] = goodput / 100 * float64(link.Rate/kbps)
		return result
	}
}

func BenchmarkSiteFiles(b *testing.B) {
	runCases(b, map[string]measurement{
		"geo-1-of-4":      measureSiteFiles(geoLink, 4, 1),
		"geo-2-of-4":      measureSiteFiles(geoLink, 4, 2),
		"geo-3-of-3":      measureSiteFiles(geoLink, 3, 3),
		"geo-5-of-5":      measureSiteFiles(geoLink, 5, 5),
		"cellular-2-of-4": measureSiteFiles(cellularLink, 4, 2),
		"cellular-4-of-8": measureSiteFiles(cellularLink, 8, 4),
		"upload/geo":      measureCallsBesideUpload(geoLink, 3),
		"upload/cellular": measureCallsBesideUpload(cellularLink, 6),
		"upload/shallow":  measureCallsBesideUpload(resizeCellularLink(4*mbps, 35_000), 6),
		"500kbps":         measureSiteFiles(resizeCellularLink(500*kbps, 250_000), 1, 1),
	})
}

// measureRelayedSites moves sites onto a relay that five eighths of sessionCount nearly fill, and measures the latter.
func measureRelayedSites(sessionCount int, sessionRate wire.Bitrate, duration time.Duration) measurement {
	rate := wire.Bitrate(sessionCount) * sessionRate
	queueSize := int(float64(rate) / 8 * relayserver.EgressQueueDelay.Seconds())
	links := []properties{cellularLink, leoLink, cellularLink, geoLink, cellularLink, leoLink, cellularLink}
	siteSizes := []int{1, 1, 2, 1, 1, 3, 1, 1, 2, 1, 1, 4, 1}
	return func(s *simulation) metrics {
		relay := linkmodel.NewLink(s.Scheduler, properties{Rate: rate, QueueBytes: queueSize})
		queues := linkmodel.NewFlowQueues(relay)
		var residents []*session
		for siteIndex, index := int(s.seed), 0; index < sessionCount; siteIndex++ {
			access, isResident := s.newUplink(links[siteIndex%len(links)]), index < sessionCount*5/8
			if access.relay, access.returnRelay = queues, queues; isResident {
				access.setBlocked(directTraffic)
			} else {
				s.Schedule(15*time.Second+s.DrawDuration(2*time.Second), func() { access.setBlocked(directTraffic) })
			}
			for end := min(index+siteSizes[siteIndex%len(siteSizes)], sessionCount); index < end; index++ {
				if session := s.startCall(index, access); isResident {
					residents = append(residents, session)
				}
			}
		}
		s.RunFor(15 * time.Second)
		before := relay.GetCounters()
		result := s.measureCalls(residents, func() { s.RunFor(duration) })
		after := relay.GetCounters()
		droppedCount, packetCount := after.OverflowCount-before.OverflowCount, after.PacketCount-before.PacketCount
		result["%dropped"] = 100 * float64(droppedCount) / float64(packetCount)
		return result
	}
}

// batchModel delivers each burst together with its last packet, as Wi-Fi aggregation or receive offload does.
type batchModel struct {
	*simulation
	sentAt     time.Duration
	releasedAt *time.Duration
}

func (m *batchModel) sendPacket(link *linkmodel.Link, class linkmodel.Class, size int, deliver func()) {
	if m.releasedAt == nil || m.sentAt != m.Now() {
		m.sentAt, m.releasedAt = m.Now(), new(time.Duration)
	}
	releasedAt := m.releasedAt
	link.SendInClass(class, size, func() { m.Schedule(max(*releasedAt-m.Now(), 0), deliver) })
	*releasedAt = m.Now() + link.GetQueueDelay() + link.GetProperties().Delay + link.GetProperties().Jitter
}

// measureBatchedCall measures video and a file on a link that delivers in batches, with blocked in force.
func measureBatchedCall(link properties, blocked linkmodel.Class) measurement {
	return func(s *simulation) metrics {
		used := s.newUplink(link)
		used.batches = &batchModel{simulation: s}
		used.setBlocked(blocked)
		upload := s.startUpload(used)
		upload.startCamera()
		s.RunFor(15 * time.Second)
		return metrics{"%goodput": upload.measureGoodput(30*time.Second, link.Rate)}
	}
}

func TestIdleRelayDoesNotSlowAFileOnALinkThatDeliversInBatches(t *testing.T) {
	directGoodput := measureBatchedCall(leoLink, 0)(newSimulation(t, 1))["%goodput"]
	relayedGoodput := measureBatchedCall(leoLink, directTraffic)(newSimulation(t, 1))["%goodput"]
	require.Greater(t, directGoodput, 55.0)
	require.Greater(t, relayedGoodput, 0.9*directGoodput)
}

func BenchmarkRelay(b *testing.B) {
	jitteryLink := cellularLink
	jitteryLink.Jitter = 80 * ms
	runCases(b, map[string]measurement{
		"full":                   measureFullRelay,
		"full-sites":             measureRelayedSites(104, 1160*kbps, 30*time.Second),
		"idle/cellular":          measureBulk(cellularLink, injectBlock(directTraffic)),
		"idle/geo":               measureBulk(geoLink, injectBlock(directTraffic)),
		"idle/video":             measureFault(1, injectBlock(directTraffic), jitteryLink),
		"idle/fast":              measureBulk(resizeCellularLink(20*mbps, 500_000), injectBlock(directTraffic)),
		"batched/direct":         measureBatchedCall(cellularLink, 0),
		"batched/relayed":        measureBatchedCall(cellularLink, directTraffic),
		"batched/direct-jitter":  measureBatchedCall(jitteryLink, 0),
		"batched/relayed-jitter": measureBatchedCall(jitteryLink, directTraffic),
		"idle/jitter":            measureBulk(jitteryLink, injectBlock(directTraffic)),
	})
}

// BenchmarkRecordedSharing runs three uploads on one recorded link, and one upload beside another session's video.
func BenchmarkRecordedSharing(b *testing.B) {
	const duration = 2 * time.Minute
	cases := map[string]measurement{}
	for name := range recordedLinks {
		buildUplink := loadLink(b, name)
		cases[name+"/files"] = func(s *simulation) metrics {
			shared := buildUplink(s)
			uploads := []*session{s.startUpload(shared), s.startUpload(shared), s.startUpload(shared)}
			getQueue := s.sampleQueue(shared)
			s.RunFor(duration)
			var sum, squareSum float64
			for _, upload := range uploads {
				rate := computeRate(upload.getReceivedSize(), duration) / 1000
				sum, squareSum = sum+rate, squareSum+rate*rate
			}
			return metrics{"jain": sum * sum / squareSum / 3, "file-kbps": sum, "queue-p50-ms": getQueue(50)}
		}
		cases[name+"/video"] = func(s *simulation) metrics {
			shared := buildUplink(s)
			upload, call := s.startUpload(shared), s.newSession(shared)
			call.startCamera()
			result := s.measureCalls([]*session{call}, func() { s.RunFor(duration) })
			result["file-kbps"] = computeRate(upload.getReceivedSize(), duration) / 1000
			return result
		}
	}
	runCases(b, cases)
}
