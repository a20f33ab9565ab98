package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestVideoContinuesOnADownlinkThatItsReportsFill(t *testing.T) {
	s := newSimulation(t, 1)
	uplink := s.newUplink(cellularLink)
	camera := s.newSession(uplink).startCamera()
	s.RunFor(5 * time.Second)
	uplink.down.ChangeProperties(func(p *properties) { p.Rate = 18 * kbps })
	uplink.setBlocked(directTraffic | relayTraffic)
	s.RunFor(3 * time.Second)
	uplink.setBlocked(0)
	s.RunFor(40 * time.Second)
	require.Zero(t, camera.summarizeSince(15*time.Second).stallTime)
}

func TestReportRateIsBoundedUnlessPacketsAreMissing(t *testing.T) {
	const frameCount = 60
	countReports := func(sequenceStep uint64) (reportCount int) {
		table := route.NewTable(route.Config{})
		table.SetPaths([]*wire.Path{{Id: 1}})
		table.AddRoute(time.Second, 1, transport.Route{ID: 1})
		via := table.FindRoute(onlyRoute)
		for index := range uint64(frameCount) {
			now := time.Second + time.Duration(index)*time.Second/frameCount
			header := packet.Header{Mode: packet.ReportNow, Route: 1, Sequence: index * sequenceStep}
			table.GetArrivals(via, header).AddPacket(now, header, false)
			for _, arrivals := range table.AppendReporters(nil, now, via, route.DueReports) {
				table.AppendReport(nil, now, via, arrivals)
				reportCount++
			}
		}
		return reportCount
	}
	require.InDelta(t, 20, countReports(1), 5)
	require.Equal(t, frameCount, countReports(2))
}

func TestJitterAboveTheFrameIntervalLeavesTheRate(t *testing.T) {
	s := newSimulation(t, 1)
	link := geoLink
	link.Jitter = 100 * ms
	camera := s.newSession(s.newUplink(link)).startCamera()
	s.RunFor(90 * time.Second)
	require.Greater(t, camera.summarizeSince(30*time.Second).kbps, 1000.0)
}

func TestMTUBlackHoleIsNotCountedAsLoss(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.newSession(s.newUplink(buildLink(3*mbps, 600*ms, 0)))
	session.startCamera()
	s.RunFor(15 * time.Second)
	injectMTU(700)(s, session.uplinks[0])
	s.RunFor(2 * time.Second)
	statistics := session.field.getStatistics()
	require.LessOrEqual(t, statistics.Routes[0].MTU, 700)
	require.Less(t, statistics.Routes[0].LossRatio, 0.02)
}

func TestFileKeepsItsRateOnAFastLinkWithHandovers(t *testing.T) {
	const seedCount = 4
	var meanGoodput float64
	for seed := range uint64(seedCount) {
		meanGoodput += measureHandovers(newSimulation(t, seed))["%goodput"] / seedCount
	}
	require.Greater(t, meanGoodput, 78.0)
}
