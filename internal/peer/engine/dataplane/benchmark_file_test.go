package dataplane_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/bulkflow"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/wire"
)

// startUpload starts a session whose field peer sends a file that outlasts any measurement.
func (s *simulation) startUpload(uplinks ...*uplink) *session {
	session := s.newSession(uplinks...)
	session.sendFile(session.field, 1<<30, 4)
	return session
}

func (s *session) getReceivedSize() int {
	return int(s.expert.plane.GetStatistics(s.expert.getTime()).ReceivedBytes)
}

// measureGoodput returns the file data that arrives in duration, as a percentage of rate.
func (s *session) measureGoodput(duration time.Duration, rate wire.Bitrate) float64 {
	before := s.getReceivedSize()
	s.RunFor(duration)
	return 100 * computeRate(s.getReceivedSize()-before, duration) / float64(rate)
}

// sampleQueue returns a function that gives a percentile of the queue of link from now on, in milliseconds.
func (s *simulation) sampleQueue(link *uplink) func(percent float64) float64 {
	var delays []time.Duration
	s.ScheduleEvery(23*ms, func() { delays = append(delays, link.up.GetQueueDelay()) })
	return func(percent float64) float64 { return float64(percentile.Compute(delays, percent) / ms) }
}

// measureBulk uploads a file, applies fault after 15 s, and measures the next 30 s.
func measureBulk(link properties, fault func(*simulation, *uplink)) measurement {
	return func(s *simulation) metrics {
		used := s.newUplink(link)
		session := s.startUpload(used)
		s.RunFor(15 * time.Second)
		fault(s, used)
		rate := used.up.GetProperties().Rate
		getQueue, before := s.sampleQueue(used), used.up.GetCounters()
		goodput, after := session.measureGoodput(30*time.Second, rate), used.up.GetCounters()
		dropped := 100 * float64(
			after.OverflowCount-before.OverflowCount,
		) / float64(
			after.PacketCount-before.PacketCount,
		)
		return metrics{"%goodput": goodput, "%dropped": dropped, "queue-p95-ms": getQueue(95)}
	}
}

// injectPauses models a starved process, which forwards nothing about a seventh of the time.
func injectPauses(s *simulation, u *uplink) {
	rate := u.up.GetProperties().Rate
	s.Schedule(170*ms, func() { u.setRate(rate / 1000) })
	s.Schedule(170*ms+s.DrawDuration(s.DrawDuration(s.DrawDuration(240*ms))), func() {
		u.setRate(rate)
		injectPauses(s, u)
	})
}

// injectHandovers pauses the link for 120 ms every 5 s.
func injectHandovers(s *simulation, u *uplink) {
	const period, pauseTime = 5 * time.Second, 120 * ms
	var lines strings.Builder
	interval := bandwidth.GetSendDuration(trace.OpportunityBytes, float64(u.up.GetProperties().Rate))
	for instant := pauseTime; instant < period; instant += interval {
		fmt.Fprintln(&lines, instant.Milliseconds())
	}
	recorded, err := trace.Parse(strings.NewReader(lines.String()))
	s.requireNoError(err)
	u.up.ChangeProperties(func(p *properties) { p.Trace = recorded })
}

// resizeCellularLink returns cellularLink with another rate and a queue of queueSize bytes.
func resizeCellularLink(rate wire.Bitrate, queueSize int) properties {
	link := cellularLink
	link.Rate, link.QueueBytes = rate, queueSize
	return link
}

func measureHandovers(s *simulation) metrics {
	return measureBulk(resizeCellularLink(50*mbps, 500_000), injectHandovers)(s)
}

func BenchmarkFile(b *testing.B) {
	jitteryLink := cellularLink
	jitteryLink.Jitter = 100 * ms
	runCases(b, map[string]measurement{
		"20Mbps-60ms-1%":  measureBulk(buildLink(20*mbps, 60*ms, 0.01), injectNothing),
		"10Mbps-600ms-1%": measureBulk(buildLink(10*mbps, 600*ms, 0.01), injectNothing),
		"5Mbps-100ms-5%":  measureBulk(buildLink(5*mbps, 100*ms, 0.05), injectNothing),
		"64kbps-3s":       measureBulk(buildLink(64*kbps, 3*time.Second, 0.01), injectNothing),
		"cellular":        measureBulk(cellularLink, injectNothing),
		"loss-30":         measureBulk(cellularLink, injectLoss(0.3, 2)),
		"jitter-100":      measureBulk(jitteryLink, injectNothing),
		"queue-10ms":      measureBulk(properties{Rate: 10 * mbps, QueueBytes: 12_500, Delay: 30 * ms}, injectNothing),
		"policer":         measureBulk(properties{Rate: 10 * mbps, QueueBytes: 5000, Delay: 30 * ms}, injectRate(mbps)),
		"delay-step":      measureBulk(cellularLink, injectChange(func(p *properties) { p.Delay += 150 * ms })),
		"pauses":          measureBulk(properties{Rate: 50 * mbps, QueueBytes: 500_000, Delay: ms}, injectPauses),
		"handovers":       measureHandovers,
		"queue-20ms":      measureBulk(resizeCellularLink(10*mbps, 25_000), injectNothing),
		"two-uplinks": func(s *simulation) metrics {
			session := s.startUpload(s.newUplink(cellularLink), s.newUplink(leoLink))
			return metrics{"%goodput": session.measureGoodput(30*time.Second, cellularLink.Rate+leoLink.Rate)}
		},
		"thin-video":   measureThinVideo,
		"small-files":  measureSmallFiles(1000),
		"move-60ms":    measureMove(60 * ms),
		"move-600ms":   measureMove(600 * ms),
		"tenfold-rise": measureRise,
		"early-loss":   measureEarlyLoss,
	})
}

// measureEarlyLoss returns the goodput in the 30 s after a long link has stopped losing 15% of its packets.
func measureEarlyLoss(s *simulation) metrics {
	used := s.newUplink(buildLink(10*mbps, 600*ms, 0.15))
	upload := s.startUpload(used)
	upload.startCamera()
	s.RunFor(3 * time.Second)
	injectLoss(0, 0)(s, used)
	return metrics{"%goodput": upload.measureGoodput(30*time.Second, 10*mbps)}
}

// measureRise returns the time until file data arrives at 80% of a capacity that has risen tenfold.
func measureRise(s *simulation) metrics {
	link := s.newUplink(properties{Rate: mbps, QueueBytes: 250_000, Delay: 30 * ms, Loss: 0.01})
	session := s.startUpload(link)
	s.RunFor(15*time.Second + s.DrawDuration(3*time.Second))
	link.setRate(10 * mbps)
	start := s.Now()
	for goodput := 0.0; goodput < 80 && s.Now()-start < time.Minute; {
		goodput = session.measureGoodput(250*ms, 10*mbps)
	}
	return metrics{"seconds": (s.Now() - start).Seconds()}
}

// measureRecorded uploads a file for two minutes, from a random offset of the trace recorded.
func measureRecorded(link properties, recorded *trace.Trace) measurement {
	const duration = 2 * time.Minute
	return func(s *simulation) metrics {
		offset, link := recorded.GetOffset(s.Random.Float64()), link
		link.Rate, link.Trace, link.TraceOffset = 0, recorded, offset
		used := s.newUplink(link)
		size := int(recorded.CountBefore(offset+duration)-recorded.CountBefore(offset)) * trace.OpportunityBytes
		getQueue := s.sampleQueue(used)
		upload := s.startUpload(used)
		s.ScheduleEvery(control.HeartbeatInterval, func() {
			upload.field.plane.RequestControl()
			upload.field.pollPlane()
		})
		goodput := upload.measureGoodput(duration, wire.Bitrate(computeRate(size, duration)))
		return metrics{"%goodput": goodput, "queue-p50-ms": getQueue(50)}
	}
}

// BenchmarkRecordedFile runs the "-lossy" cases with the delay, jitter, loss and queue that bench/bandwidth uses.
func BenchmarkRecordedFile(b *testing.B) {
	const starlinkName = "starlink-leocc.bw"
	traces := trace.Library{"starlink": loadTraces(b, starlinkName)[starlinkName]}
	for name, stem := range recordedLinks {
		for _, direction := range []string{".up", ".down"} {
			traces[name+direction] = loadTraces(b, stem+direction)[stem+direction]
		}
	}
	cases := map[string]measurement{}
	for name, recorded := range traces {
		cases[name] = measureRecorded(properties{QueueBytes: 250_000, Delay: 30 * ms}, recorded)
		cases[name+"-lossy"] = measureRecorded(cellularLink, recorded)
	}
	runCases(b, cases)
}

// measureFairness returns Jain's index of eight uploads that start 2 s apart on one link.
func measureFairness(link properties) measurement {
	return func(s *simulation) metrics {
		shared, sessions, sizes := s.newUplink(link), make([]*session, 8), make([]int, 8)
		for i := range sessions {
			sessions[i] = s.startUpload(shared)
			s.RunFor(2 * time.Second)
		}
		s.RunFor(10 * time.Second)
		for i, session := range sessions {
			sizes[i] = session.getReceivedSize()
		}
		getQueue := s.sampleQueue(shared)
		s.RunFor(time.Minute)
		var sum, squareSum float64
		for i, session := range sessions {
			share := computeRate(session.getReceivedSize()-sizes[i], time.Minute) / float64(link.Rate)
			sum, squareSum = sum+share, squareSum+share*share
		}
		return metrics{
			"jain":         sum * sum / squareSum / 8,
			"%goodput":     100 * sum,
			"queue-p5-ms":  getQueue(5),
			"queue-p95-ms": getQueue(95),
		}
	}
}

// measureCompetition returns the shares of an upload and a Reno flow. Even seeds start the upload first.
func measureCompetition(rate wire.Bitrate, queueDelay time.Duration) measurement {
	const duration = time.Minute
	return func(s *simulation) metrics {
		shared := s.newUplink(
			properties{Rate: rate, QueueBytes: int(float64(rate) / 8 * queueDelay.Seconds()), Delay: 30 * ms},
		)
		var reno *bulkflow.Flow
		var upload *session
		s.Schedule(time.Duration(s.seed%2)*5*time.Second, func() { upload = s.startUpload(shared) })
		s.Schedule(time.Duration(1-s.seed%2)*5*time.Second, func() { reno = s.startBulkFlow(shared, bulkflow.Reno) })
		s.RunFor(10 * time.Second)
		before := reno.GetDeliveredSize()
		goodput := upload.measureGoodput(duration, rate)
		return metrics{"%goodput": goodput, "%reno": 100 * computeRate(reno.GetDeliveredSize()-before, duration) / float64(rate)}
	}
}

func measureCallBesideReno(queueDelay time.Duration) measurement {
	link := properties{Rate: 4 * mbps, QueueBytes: int(bandwidth.GetSendSize(queueDelay, 4e6)), Delay: 30 * ms}
	return measureFault(1, func(s *simulation, u *uplink) { s.startBulkFlow(u, bulkflow.Reno) }, link)
}

// measureAfterCompetition returns the queue of three uploads and three calls, from 30 s after a Reno flow has ended.
func measureAfterCompetition(s *simulation) metrics {
	shared := s.newUplink(properties{Rate: 6 * mbps, QueueBytes: 375_000, Delay: 30 * ms})
	for range 3 {
		s.startUpload(shared)
		s.newSession(shared).startCamera()
		s.RunFor(s.DrawDuration(2 * time.Second))
	}
	s.Schedule(30*time.Second, s.startBulkFlow(shared, bulkflow.Reno).Stop)
	s.RunFor(time.Minute)
	getQueue := s.sampleQueue(shared)
	s.RunFor(30 * time.Second)
	return metrics{"queue-p5-ms": getQueue(5), "queue-p95-ms": getQueue(95)}
}

func BenchmarkSharing(b *testing.B) {
	cases := map[string]measurement{"cellular": measureFairness(cellularLink), "geo": measureFairness(geoLink)}
	cases["queue-40ms"] = measureFairness(resizeCellularLink(10*mbps, 50_000))
	for _, queueDelay := range []time.Duration{30 * ms, 100 * ms, 500 * ms} {
		cases[fmt.Sprint("reno-", queueDelay)] = measureCompetition(10*mbps, queueDelay)
		cases[fmt.Sprint("reno-3Mbps-", 2*queueDelay)] = measureCompetition(3*mbps, 2*queueDelay)
	}
	cases["call-reno-100ms"] = measureCallBesideReno(100 * ms)
	cases["call-reno-500ms"] = measureCallBesideReno(500 * ms)
	jitteryLink := cellularLink
	jitteryLink.Jitter = 35 * ms
	cases["jitter-35"] = measureFairness(jitteryLink)
	cases["after-reno"] = measureAfterCompetition
	runCases(b, cases)
}

// measureMessages returns the delay that messages have beside video and a file, above that of the link.
func measureMessages(link properties) measurement {
	return measureMessagesIn(link, func(s *simulation, uplinks ...*uplink) *session {
		session := s.startUpload(uplinks...)
		session.startCamera()
		return session
	})
}

func measureMessagesIn(link properties, startSession func(*simulation, ...*uplink) *session) measurement {
	return func(s *simulation) metrics {
		session := startSession(s, s.newUplink(link))
		var sendTimes, delays []time.Duration
		session.expert.messageReceived = func(wire.Message) {
			delays = append(delays, s.Now()-sendTimes[len(delays)]-link.Delay)
		}
		s.RunFor(10 * time.Second)
		s.ScheduleEvery(50*ms, func() {
			sendTimes = append(sendTimes, s.Now())
			s.requireNoError(session.field.plane.SendMessage(session.field.getTime(), wire.Message{Topic: "pointer"}))
			session.field.pollPlane()
		})
		goodput := session.measureGoodput(20*time.Second, link.Rate)
		return metrics{"%goodput": goodput, "delay-ms": float64(percentile.Compute(delays, 95) / ms)}
	}
}

func BenchmarkMessages(b *testing.B) {
	slowLink := properties{Rate: 800 * kbps, QueueBytes: 250_000, Delay: 30 * ms, Jitter: 5 * ms}
	longLink := properties{Rate: 10 * mbps, QueueBytes: 250_000, Delay: 300 * ms, Loss: 0.005}
	runCases(b, map[string]measurement{
		"800kbps-file": measureMessagesIn(slowLink, (*simulation).startUpload),
		"600ms-lossy":  measureMessagesIn(longLink, (*simulation).newSession),
		"3Mbps":        measureMessages(properties{Rate: 3 * mbps, QueueBytes: 250_000, Delay: 25 * ms}),
		"800kbps":      measureMessages(properties{Rate: 800 * kbps, QueueBytes: 250_000, Delay: 25 * ms}),
		"600ms":        measureMessages(properties{Rate: 2 * mbps, QueueBytes: 250_000, Delay: 300 * ms}),
	})
}

// measureThinVideo returns the share that a file takes of what a still scene leaves on a satellite link.
func measureThinVideo(s *simulation) metrics {
	session := s.startUpload(s.newUplink(buildLink(7*mbps, 670*ms, 0.015)))
	session.startCamera().getSize = func(plannedSize int) int { return min(plannedSize, 100_000/8/frameRate) }
	s.RunFor(20 * time.Second)
	return metrics{"%goodput": session.measureGoodput(20*time.Second, 6900*kbps)}
}

func measureSmallFiles(fileCount int) measurement {
	const size, rate = 50_000, 10 * mbps
	return func(s *simulation) metrics {
		session := s.newSession(s.newUplink(buildLink(rate, 600*ms, 0)))
		for range fileCount {
			session.sendFile(session.field, size, scaledChunkSize)
		}
		for id := range wire.TransferID(fileCount) {
			session.waitForIdenticalFile(session.field, id+1, time.Hour)
		}
		return metrics{"%goodput": 100 * computeRate(fileCount*size, s.Now()) / float64(rate)}
	}
}

// measureMove moves video and a file from 5 to 0.5 Mbit/s, and finds the busiest second on the new route.
func measureMove(roundTrip time.Duration) measurement {
	const rate = 500 * kbps
	return func(s *simulation) metrics {
		session := s.startUpload(s.newUplink(buildLink(5*mbps, roundTrip, 0.01)))
		session.startCamera()
		s.RunFor(15 * time.Second)
		relay := s.newUplink(properties{Rate: rate, QueueBytes: 250_000}).up
		session.uplinks[0].relay = linkmodel.NewFlowQueues(relay)
		session.uplinks[0].setBlocked(directTraffic)
		totals, peakSize := make([]int, 10), 0
		for range 200 {
			s.RunFor(100 * ms)
			totals = append(totals, relay.GetCounters().SentBytes)
			peakSize = max(peakSize, totals[len(totals)-1]-totals[len(totals)-11])
		}
		return metrics{
			"peak/capacity": computeRate(peakSize, time.Second) / float64(rate),
			"mean/capacity": computeRate(totals[len(totals)-1], 20*time.Second) / float64(rate),
		}
	}
}

// measureFileBesideVideo returns the p95 frame delay that a file adds, and the stall after a fall to 500 kbit/s.
func measureFileBesideVideo(link properties) measurement {
	return func(s *simulation) metrics {
		used := s.newUplink(link)
		upload := s.startUpload(used)
		alone, beside := s.newSession(s.newUplink(link)).startCamera(), upload.startCamera()
		s.RunFor(10 * time.Second)
		start := s.Now()
		result := metrics{"%goodput": upload.measureGoodput(time.Minute, link.Rate)}
		result["added-ms"] = float64((beside.summarizeSince(start).delay - alone.summarizeSince(start).delay) / ms)
		start = s.Now()
		used.setRate(500 * kbps)
		s.RunFor(15 * time.Second)
		result["stall-s"] = beside.summarizeSince(start).stallTime.Seconds()
		result["stall-p90"] = result["stall-s"]
		return result
	}
}

func BenchmarkFileBesideVideo(b *testing.B) {
	runCases(b, map[string]measurement{
		"cellular": measureFileBesideVideo(cellularLink),
		"leo":      measureFileBesideVideo(leoLink),
		"geo":      measureFileBesideVideo(geoLink),
	})
}
