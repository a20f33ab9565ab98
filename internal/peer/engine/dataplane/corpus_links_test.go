package dataplane_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/bulkflow"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

// corpusFamilies draws the cases of the corpus. A family's position seeds its draws, so add new ones at the end.
var corpusFamilies = []struct {
	name     string
	drawCase func(*generator) corpusCase
}{
	{"file", func(g *generator) corpusCase { return g.drawFile(g.drawRate(500*kbps, 20*mbps)) }},
	{"call", (*generator).drawCall},
	{"site", (*generator).drawSite},
	{"lossy", func(g *generator) corpusCase {
		drawn := g.drawCall()
		drawn.links[0].Loss, drawn.links[0].LossBurst = g.drawLogUniform(0.04, 0.12), g.drawLogUniform(1, 5)
		return drawn
	}},
	{"narrow", func(g *generator) corpusCase {
		drawn := g.drawCalls(1, g.drawRate(64*kbps, 350*kbps))
		drawn.fileCount, drawn.hasSpeech = 0, true
		drawn.links[0].QueueBytes = int(g.drawLogUniform(5000, 150_000))
		return drawn
	}},
	{"policer", (*generator).drawPolicer},
	{"codel", func(g *generator) corpusCase {
		drawn := g.drawAnyLoad()
		drawn.links[0].UsesCoDel = true
		return drawn
	}},
	{"flow-queues", func(g *generator) corpusCase {
		drawn := g.drawSite()
		drawn.hasFlowQueues, drawn.links[0].UsesCoDel = true, g.IntN(2) == 0
		if g.IntN(2) == 0 {
			drawn.competitor = bulkflow.CUBIC
		}
		return drawn
	}},
	{"reno", func(g *generator) corpusCase { return g.drawCompetition(bulkflow.Reno) }},
	{"cubic", func(g *generator) corpusCase { return g.drawCompetition(bulkflow.CUBIC) }},
	{"bbr", func(g *generator) corpusCase { return g.drawCompetition(bulkflow.BBR) }},
	{"call-beside-tcp", func(g *generator) corpusCase {
		drawn := g.drawCompetition([]bulkflow.Algorithm{bulkflow.CUBIC, bulkflow.BBR}[g.IntN(2)])
		drawn.callCount, drawn.fileCount = 1, 0
		return drawn
	}},
	{"fading-call", func(g *generator) corpusCase { return g.addFading(g.drawCalls(1, g.drawRate(700*kbps, 6*mbps))) }},
	{"fading-file", func(g *generator) corpusCase { return g.addFading(g.drawFile(g.drawRate(700*kbps, 10*mbps))) }},
	{"recorded-call", func(g *generator) corpusCase { return g.addRecording(g.drawCalls(1, mbps)) }},
	{"recorded-file", func(g *generator) corpusCase { return g.addRecording(g.drawFile(mbps)) }},
	{"collapse", func(g *generator) corpusCase {
		drawn, rate := g.drawCalls(1, g.drawRate(2*mbps, 8*mbps)), g.drawRate(400*kbps, 900*kbps)
		drawn.links[0].Delay, drawn.links[0].QueueBytes = g.drawTime(15*ms, 60*ms), int(g.drawLogUniform(1e5, 1e6))
		drawn.injectFault = injectRate(rate)
		return drawn
	}},
	{"outage", func(g *generator) corpusCase {
		drawn, duration := g.drawAnyLoad(), g.drawTime(time.Second, 8*time.Second)
		drawn.outageTime, drawn.injectFault = duration, func(s *simulation, u *uplink) {
			u.setBlocked(linkmodel.AllClasses)
			s.Schedule(duration, func() { u.setBlocked(0) })
		}
		return drawn
	}},
	{"failover", func(g *generator) corpusCase {
		drawn := g.drawCalls(1, g.drawRate(2*mbps, 10*mbps))
		drawn.links = append(drawn.links, g.drawLink(g.drawRate(2*mbps, 10*mbps)))
		for index := range drawn.links {
			drawn.links[index].Delay, drawn.links[index].Loss = g.drawTime(15*ms, 60*ms), min(drawn.links[index].Loss, 0.015)
		}
		drawn.injectFault = injectBlock(linkmodel.AllClasses)
		return drawn
	}},
	{"large-site", func(g *generator) corpusCase {
		callCount := 7 + g.IntN(8)
		return g.drawCalls(callCount, wire.Bitrate(callCount)*g.drawRate(450*kbps, 900*kbps))
	}},
	{"fading-policer", func(g *generator) corpusCase {
		drawn, rate := g.addFading(g.drawCalls(1, g.drawRate(3*mbps, 10*mbps))), g.drawRate(300*kbps, mbps)
		drawn.links[0].Policer = linkmodel.Policer{Rate: rate, BurstBytes: int(g.drawLogUniform(10_000, 150_000))}
		return drawn
	}},
	{"busy-host", func(g *generator) corpusCase { return g.addHostLoad(g.drawAnyLoad()) }},
	{"satellite-site", func(g *generator) corpusCase { return g.addHostLoad(g.drawSatelliteSite()) }},
	{"batches", func(g *generator) corpusCase { return addBatches(g.drawAnyLoad()) }},
	{"batches-satellite", func(g *generator) corpusCase { return addBatches(g.drawSatelliteSite()) }},
	{"batches-cubic", func(g *generator) corpusCase { return addBatches(g.drawCompetition(bulkflow.CUBIC)) }},
	{"cellular-site", (*generator).drawCellularSite},
	{"site-beside-tcp", (*generator).drawSiteBesideTCP},
	{"site-after-tcp", func(g *generator) corpusCase {
		drawn := g.drawSiteBesideTCP()
		drawn.competitorLeaves = true
		return drawn
	}},
	{"deep-fades", (*generator).drawDeepFades},
	{"downlink-pauses", (*generator).drawDownlinkPauses},
	{"narrow-satellite", func(g *generator) corpusCase {
		drawn := g.drawConversation(g.drawRate(120*kbps, 260*kbps))
		link := &drawn.links[0]
		link.Delay, link.Jitter = g.drawTime(280*ms, 380*ms), min(link.Jitter, 30*ms)
		return g.narrowBothDirections(drawn)
	}},
	{"64k", func(g *generator) corpusCase {
		drawn := g.drawConversation(g.drawRate(60*kbps, 80*kbps))
		drawn.fileCount, drawn.links[0].Delay = 0, g.drawTime(20*ms, 100*ms)
		return g.narrowBothDirections(drawn)
	}},
	{"crowded-short-queue", func(g *generator) corpusCase { return g.drawCrowdedQueue(40*ms, 200*ms) }},
	{"crowded-deep-queue", func(g *generator) corpusCase { return g.drawCrowdedQueue(200*ms, 2*time.Second) }},
	{"crowded-policer", (*generator).drawCrowdedPolicer},
	{"crowded-backup", (*generator).drawNarrowBackup},
	{"crowded-return", (*generator).drawCrowdedReturn},
	{"long-fades", (*generator).drawLongFades},
}

// The recorded links of each set, by the stem of their files. The sets share no recording.
var (
	tuningRecordings  = []string{"ATT-LTE-driving-2016"}
	heldOutRecordings = []string{"Verizon-LTE-short", "TMobile-UMTS-driving"}
)

// generator draws one case. It has its own random source, so the case is the same for any controller.
type generator struct {
	*rand.Rand
	simulation *simulation
	recordings []string
	traces     trace.Library
}

func (g *generator) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, g.Float64())
}

func (g *generator) drawRate(low, high wire.Bitrate) wire.Bitrate {
	return wire.Bitrate(g.drawLogUniform(float64(low), float64(high)))
}

func (g *generator) drawTime(low, high time.Duration) time.Duration {
	return time.Duration(g.drawLogUniform(float64(low), float64(high)))
}

// drawLink returns a stationary link with a tail-drop queue.
func (g *generator) drawLink(rate wire.Bitrate) properties {
	link := properties{
		Rate: rate, Delay: g.drawTime(10*ms, 350*ms), Jitter: g.drawTime(2*ms, 60*ms), LossBurst: g.drawLogUniform(1, 3),
		QueueBytes: max(int(bandwidth.GetSendSize(g.drawTime(20*ms, time.Second), float64(rate))), 6000),
	}
	if g.IntN(3) > 0 {
		link.Loss = g.drawLogUniform(0.001, 0.04)
	}
	if g.IntN(4) == 0 {
		link.Reorder = g.drawLogUniform(0.002, 0.03)
	}
	return link
}

func (g *generator) drawFile(rate wire.Bitrate) corpusCase {
	drawn := g.drawCalls(1, rate)
	drawn.callCount, drawn.fileCount, drawn.hasSpeech = 0, 1, false
	return drawn
}

// drawCalls returns callCount calls on a link of rate. A third of them also upload a file.
func (g *generator) drawCalls(callCount int, rate wire.Bitrate) corpusCase {
	drawn := corpusCase{
		links: []properties{g.drawLink(rate)}, callCount: callCount, hasSpeech: g.IntN(2) == 0,
		minBitrate: g.drawRate(150*kbps, 300*kbps), maxBitrate: g.drawRate(800*kbps, 4*mbps),
	}
	for range callCount {
		if g.IntN(3) == 0 {
			drawn.fileCount++
		}
	}
	return drawn
}

func (g *generator) drawCall() corpusCase { return g.drawCalls(1, g.drawRate(500*kbps, 12*mbps)) }

func (g *generator) drawSite() corpusCase {
	callCount := 2 + g.IntN(5)
	return g.drawCalls(callCount, wire.Bitrate(callCount)*g.drawRate(500*kbps, 1800*kbps))
}

// drawSatelliteSite returns calls that fill a link with a long round trip and a deep queue.
func (g *generator) drawSatelliteSite() corpusCase {
	callCount := 3 + g.IntN(3)
	drawn := g.drawCalls(callCount, wire.Bitrate(callCount)*g.drawRate(450*kbps, 700*kbps))
	link := &drawn.links[0]
	link.Delay, link.Jitter, link.Loss = g.drawTime(270*ms, 350*ms), min(link.Jitter, 30*ms), min(link.Loss, 0.015)
	link.QueueBytes = int(bandwidth.GetSendSize(g.drawTime(600*ms, 2*time.Second), float64(link.Rate)))
	drawn.startsFilesLate = g.IntN(2) == 0
	return drawn
}

// drawCellularSite returns calls that fill a link with jitter, random loss and a deep queue.
func (g *generator) drawCellularSite() corpusCase {
	callCount := 3 + g.IntN(3)
	drawn := g.drawCalls(callCount, wire.Bitrate(callCount)*g.drawRate(700*kbps, 1400*kbps))
	link := &drawn.links[0]
	link.Delay, link.Jitter, link.Loss = g.drawTime(25*ms, 70*ms), g.drawTime(10*ms, 30*ms), g.drawLogUniform(0.003, 0.02)
	link.QueueBytes = int(bandwidth.GetSendSize(g.drawTime(600*ms, 2*time.Second), float64(link.Rate)))
	drawn.startsFilesLate = g.IntN(2) == 0
	return g.addHostLoad(drawn)
}

func (g *generator) drawSiteBesideTCP() corpusCase {
	drawn := g.drawCellularSite()
	link := &drawn.links[0]
	link.Loss, link.QueueBytes = 0, int(bandwidth.GetSendSize(g.drawTime(150*ms, 800*ms), float64(link.Rate)))
	drawn.competitor = bulkflow.CUBIC
	return drawn
}

func (g *generator) drawAnyLoad() corpusCase {
	if g.IntN(2) == 0 {
		return g.drawSite()
	}
	return g.drawCall()
}

func (g *generator) drawPolicer() corpusCase {
	callCount := 1 + g.IntN(4)/3*(1+g.IntN(3))
	rate := wire.Bitrate(callCount) * g.drawRate(450*kbps, 2*mbps)
	drawn := g.drawCalls(callCount, max(g.drawRate(5*mbps, 50*mbps), 2*rate))
	burstSize := max(int(bandwidth.GetSendSize(g.drawTime(50*ms, 2*time.Second), float64(rate))), 8000)
	drawn.links[0].Policer = linkmodel.Policer{Rate: rate, BurstBytes: burstSize}
	drawn.links[0].QueueBytes = max(drawn.links[0].QueueBytes, burstSize)
	return drawn
}

// drawCompetition returns a file, with or without a call, beside a TCP flow. Random loss would limit that flow.
func (g *generator) drawCompetition(competitor bulkflow.Algorithm) corpusCase {
	drawn := g.drawFile(g.drawRate(2*mbps, 12*mbps))
	link := &drawn.links[0]
	link.Loss, link.Reorder, link.Delay, link.Jitter = 0, 0, g.drawTime(10*ms, 150*ms), min(link.Jitter, 20*ms)
	link.QueueBytes = int(bandwidth.GetSendSize(g.drawTime(40*ms, 600*ms), float64(link.Rate)))
	drawn.competitor, drawn.callCount = competitor, g.IntN(2)
	return drawn
}

func (g *generator) addHostLoad(drawn corpusCase) corpusCase {
	pauseTime := g.drawTime(2*ms, 30*ms)
	drawn.hostLoad = hostLoad{pauseTime: pauseTime, runTime: g.drawTime(pauseTime, 20*pauseTime)}
	drawn.sharesHost = g.IntN(2) == 0
	return drawn
}

// addBatches makes each burst arrive at once, which hides the link's rate.
func addBatches(drawn corpusCase) corpusCase {
	drawn.hasBatches = true
	return drawn
}

// addFading makes the capacity of both directions a random walk around its rate, with pauses that hold the packets.
func (g *generator) addFading(drawn corpusCase) corpusCase {
	rate, deviation := float64(drawn.links[0].Rate), g.drawLogUniform(0.3, 1)
	pauseInterval, maxPauseTime := g.drawTime(time.Second, 20*time.Second), g.drawTime(100*ms, 2500*ms)
	drawTrace := func(rate float64) *trace.Trace {
		const step, correlation = 100 * ms, 0.95
		var lines strings.Builder
		level, credit := 0.0, 0.0
		for instant := ms; instant < corpusWarmUpTime+corpusDuration; instant += ms {
			if instant%step == 0 {
				level = level*correlation + g.NormFloat64()*deviation*math.Sqrt(1-correlation*correlation)
			}
			if g.Float64()*float64(pauseInterval) < float64(ms) {
				instant += g.drawTime(40*ms, maxPauseTime).Truncate(ms)
			}
			credit += bandwidth.GetSendSize(ms, rate*math.Exp(level)) / trace.OpportunityBytes * g.ExpFloat64()
			for ; credit >= 1; credit-- {
				fmt.Fprintln(&lines, instant.Milliseconds())
			}
		}
		parsed, err := trace.Parse(strings.NewReader(lines.String()))
		g.simulation.requireNoError(err)
		return parsed
	}
	return g.addTraces(drawn, drawTrace(rate), drawTrace(2*rate))
}

func (g *generator) addRecording(drawn corpusCase) corpusCase {
	if g.traces == nil {
		g.simulation.Skip("-traces is not set")
	}
	stem := g.recordings[g.IntN(len(g.recordings))]
	return g.addTraces(drawn, g.traces[stem+".up"], g.traces[stem+".down"])
}

func (g *generator) addTraces(drawn corpusCase, up, down *trace.Trace) corpusCase {
	link := &drawn.links[0]
	link.Rate, link.Trace, link.TraceOffset, drawn.downTrace = 0, up, up.GetOffset(g.Float64()), down
	link.Delay, link.Jitter, link.Loss = g.drawTime(20*ms, 80*ms), min(link.Jitter, 20*ms), min(link.Loss, 0.01)
	link.QueueBytes = int(g.drawLogUniform(150_000, 1_000_000))
	return drawn
}

// drawConversation returns one call with speech on a link of rate with little loss.
func (g *generator) drawConversation(rate wire.Bitrate) corpusCase {
	drawn := g.drawCalls(1, rate)
	drawn.hasSpeech, drawn.minBitrate = true, g.drawRate(80*kbps, 150*kbps)
	drawn.links[0].Loss = min(drawn.links[0].Loss, 0.01)
	return drawn
}

// narrowBothDirections gives the downlink the uplink's rate, and both a queue of 0.4 to 3 s.
func (g *generator) narrowBothDirections(drawn corpusCase) corpusCase {
	link := &drawn.links[0]
	link.QueueBytes = int(bandwidth.GetSendSize(g.drawTime(400*ms, 3*time.Second), float64(link.Rate)))
	drawn.isSymmetric = true
	return drawn
}

func (g *generator) drawDeepFades() corpusCase {
	rate := g.drawLogUniform(800e3, 4e6)
	return g.drawFadingConversation(trace.Fades{
		UpRate: rate, DownRate: 2 * rate, MeanInterval: g.drawTime(5*time.Second, 25*time.Second),
		MaxDuration: g.drawTime(5*time.Second, 30*time.Second), MaxPause: g.drawTime(1500*ms, 6*time.Second),
	})
}

// drawLongFades returns a call at the edge of coverage, whose reports queue for seconds behind the expert's speech.
func (g *generator) drawLongFades() corpusCase {
	rate := g.drawLogUniform(1e6, 3e6)
	return g.drawFadingConversation(trace.Fades{
		UpRate: rate, DownRate: rate / 2, MeanInterval: g.drawTime(time.Second, 4*time.Second),
		MaxDuration: g.drawTime(30*time.Second, 60*time.Second), MaxPause: g.drawTime(4*time.Second, 10*time.Second),
	})
}

func (g *generator) drawFadingConversation(fades trace.Fades) corpusCase {
	up, down := fades.Generate(g.Rand, corpusWarmUpTime, corpusWarmUpTime+corpusDuration)
	drawn := g.addTraces(g.drawConversation(mbps), up, down)
	drawn.links[0].TraceOffset = 0
	return drawn
}

// drawDownlinkPauses returns a call whose downlink alone repeatedly drops or holds its packets.
func (g *generator) drawDownlinkPauses() corpusCase {
	drawn := g.drawConversation(g.drawRate(mbps, 8*mbps))
	drawn.links[0].Delay = g.drawTime(20*ms, 100*ms)
	duration, period, holdsPackets := g.drawTime(1500*ms, 6*time.Second), g.drawTime(10*time.Second, 25*time.Second), g.IntN(2) == 0
	drawn.injectFault = func(s *simulation, u *uplink) {
		original := u.down.GetProperties()
		pauseDownlink := func() {
			u.down.ChangeProperties(func(p *properties) {
				if holdsPackets {
					p.Rate = 0
				} else {
					p.Blocked = linkmodel.AllClasses
				}
			})
			s.Schedule(duration, func() { u.down.ChangeProperties(func(p *properties) { *p = original }) })
		}
		pauseDownlink()
		s.ScheduleEvery(period, pauseDownlink)
	}
	return drawn
}
