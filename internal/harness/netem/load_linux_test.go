package netem

import (
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWorkerLoad sends 30 bundles a second in each of 1,000 sessions, from the
// field peer across both links and real sockets to the expert. One iteration is one second.
func BenchmarkWorkerLoad(b *testing.B) {
	const datagramsPerMillisecond = 30
	text, err := scenario.ReadFile("../../../scenarios/rejoin-storm.yaml")
	require.NoError(b, err)
	parsed, err := scenario.Parse(text)
	require.NoError(b, err)
	parsed.Groups[0].RelayOnlyShare = 0
	config := newConfig(b, "", "")
	config.PublicPrefix = netip.MustParsePrefix("127.250.0.0/16")
	config.Plan, err = parsed.Expand(0.025)
	require.NoError(b, err)
	shaper, err := New(config)
	require.NoError(b, err)
	defer func() { require.NoError(b, shaper.Close()) }()

	var receivedCount atomic.Int64
	openSocket := func(session int, side scenario.Side) (network.Socket, netip.AddrPort) {
		socket, err := shaper.NewHost(session, side).ListenUDP(netip.Addr{},
			func([]byte, netip.AddrPort) { receivedCount.Add(1) })
		require.NoError(b, err)
		return socket, socket.(*udpSocket).public.LocalAddr()
	}
	frame := newBundle(1200, 1200, 1200, 1200, 1200)
	var sendFrames []func() error
	for session := range config.Plan.Sessions {
		field, fieldAddress := openSocket(session, scenario.Field)
		expert, expertAddress := openSocket(session, scenario.Expert)
		require.NoError(b, expert.WriteTo(nil, fieldAddress))
		sendFrames = append(sendFrames, func() error { return field.WriteTo(frame, expertAddress) })
	}

	start, sentCount := time.Now(), 0
	shaper.Start(start.Add(time.Hour))
	startCPUTime := getProcessCPUTime(b)
	for b.Loop() {
		for range 1000 * datagramsPerMillisecond {
			time.Sleep(time.Duration(sentCount/datagramsPerMillisecond)*time.Millisecond - time.Since(start))
			if err := sendFrames[sentCount%len(sendFrames)](); err != nil {
				b.Fatal(err)
			}
			sentCount++
		}
	}
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(sentCount), "cpu-us/datagram")
	b.ReportMetric(float64(receivedCount.Load())/float64(sentCount), "delivered-share")
	b.ReportMetric(shaper.GetLag().P99.Seconds()*1000, "p99-lag-ms")
}
