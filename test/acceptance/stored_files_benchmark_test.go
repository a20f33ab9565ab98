package acceptance

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

// uplinkModel is a link of bench/bandwidth, without its jitter and bursts of loss.
type uplinkModel struct {
	name                    string
	kbps, loss              float64
	roundTripMs, queueBytes int
}

var uplinkModels = []uplinkModel{
	{"20M-60ms", 20_000, 0.01, 60, 250_000}, {"10M-600ms", 10_000, 0.01, 600, 750_000}, {"5M-100ms", 5000, 0.05, 100, 62_500},
	{"cellular", 4000, 0.01, 85, 500_000}, {"leo", 8000, 0.01, 55, 500_000}, {"geo", 2000, 0.005, 615, 300_000},
}

func (m uplinkModel) buildPreparation(hasVideo bool) func(*instance, *client.Config) {
	return func(started *instance, config *client.Config) {
		config.Video.Disabled, config.Video.MaxBitrate = !hasVideo, 1_500_000
		started.devices.microphoneSilent.Store(!hasVideo)
		started.host.ChangeLinks(func(state *scenario.LinkState) {
			if started.side == scenario.Field {
				state.Capacity[scenario.Up].Kbps, state.Loss, state.QueueBytes = m.kbps, m.loss, m.queueBytes
				state.RTT = time.Duration(m.roundTripMs) * time.Millisecond
			}
		})
	}
}

func findCompletionTime(p *peer, name string) (completedAt time.Time) {
	waitUntil(p.call.t, name+" completes", func() bool {
		for _, entry := range p.progress.listEntries(time.Time{}) {
			if entry.value.File.Name == name && entry.value.State == client.TransferCompleted {
				completedAt = entry.at
			}
		}
		return !completedAt.IsZero()
	})
	return completedAt
}

// compareWithDirectCall sends one file in a direct call and one in a call with storage, at once. With video it times the
// arrival at the expert, and otherwise the sender's completion.
func compareWithDirectCall(b *testing.B, link uplinkModel, hasVideo bool, size int64) {
	var ratios []float64
	for b.Loop() {
		g := createGroupCall(b)
		g.prepareInstance = link.buildPreparation(hasVideo)
		direct := connectCall(b, callOptions{cluster: g.cluster, prepareInstance: g.prepareInstance})
		g.field = g.joinMember("field", scenario.Field)
		observers := []*peer{direct.field, g.field.peer}
		if hasVideo {
			observers = []*peer{direct.expert, g.joinViewer().peer}
		}
		time.Sleep(settlingTime)
		var durations []float64
		var startTimes []time.Time
		for _, sender := range []*peer{direct.field, g.field.peer} {
			startTimes = append(startTimes, time.Now())
			sender.sendSource(client.Source{Name: "file", Locator: "file", Size: size, Urgent: hasVideo})
		}
		for index, observer := range observers {
			durations = append(durations, findCompletionTime(observer, "file").Sub(startTimes[index]).Seconds())
		}
		b.Logf("direct %.2f s, stored %.2f s", durations[0], durations[1])
		ratios = append(ratios, durations[1]/durations[0])
		for _, p := range direct.listPeers() {
			require.NoError(b, p.stop())
		}
		g.close()
	}
	b.ReportMetric(slices.Max(ratios), "times-direct")
}

func BenchmarkStoredUpload(b *testing.B) {
	for _, link := range uplinkModels {
		b.Run(link.name, func(b *testing.B) { compareWithDirectCall(b, link, false, int64(link.kbps*125*15)) })
	}
}

func BenchmarkStoredPhoto(b *testing.B) {
	for _, link := range uplinkModels[3:] {
		b.Run(link.name, func(b *testing.B) { compareWithDirectCall(b, link, true, 2_000_000) })
	}
}

// BenchmarkStoredUploadBesideDirectLeg compares a call whose video and file use different legs with a session that carries both.
func BenchmarkStoredUploadBesideDirectLeg(b *testing.B) {
	for _, link := range []uplinkModel{{"300k", 300, 0.01, 60, 30_000}, {"600k", 600, 0.01, 60, 60_000}, {"2M", 2000, 0.01, 60, 200_000}, uplinkModels[4]} {
		b.Run(link.name, func(b *testing.B) {
			for b.Loop() {
				g := createCallWithTopology(b, "auto")
				g.prepareInstance = link.buildPreparation(true)
				direct := connectCall(b, callOptions{cluster: g.cluster, prepareInstance: g.prepareInstance})
				g.field = g.joinMember("field", scenario.Field)
				calls := map[string][2]*peer{"session": {direct.field, direct.expert}, "legs": {g.field.peer, g.joinViewer().peer}}
				time.Sleep(settlingTime)
				for _, peers := range calls {
					peers[0].sendFile("file", endlessFileSize)
				}
				time.Sleep(settlingTime)
				startedAt, startBytes := time.Now(), map[string]uint64{}
				for name, peers := range calls {
					startBytes[name+"file"], startBytes[name] = peers[0].GetStatistics().AcknowledgedBytes, peers[1].decodedBytes.Load()
				}
				time.Sleep(measurementTime)
				for name, peers := range calls {
					const kilobitsPerByte = 0.008
					b.Logf("%s: video %.0f kbit/s, file %.0f kbit/s, %d frames, longest gap %.2f s", name,
						float64(peers[1].decodedBytes.Load()-startBytes[name])*kilobitsPerByte/measurementTime.Seconds(),
						float64(peers[0].GetStatistics().AcknowledgedBytes-startBytes[name+"file"])*kilobitsPerByte/measurementTime.Seconds(),
						len(peers[1].decoded.listSince(startedAt)), (&member{peer: peers[1]}).findLongestGap(startedAt).Seconds())
				}
				for _, p := range direct.listPeers() {
					require.NoError(b, p.stop())
				}
				g.close()
			}
		})
	}
}

func BenchmarkStoredUploadKill(b *testing.B) {
	for _, link := range []uplinkModel{uplinkModels[3], uplinkModels[5]} {
		b.Run(link.name, func(b *testing.B) {
			g := createGroupCall(b)
			g.prepareInstance = link.buildPreparation(false)
			g.field = g.joinMember("field", scenario.Field)
			sent := g.field.sendFile("file", 10*endlessFileSize)
			var resumption, save time.Duration
			for b.Loop() {
				time.Sleep(settlingTime)
				killed, saved, killedAt := g.findSFU(), wire.Ranges(sent.readRecord().Saved), time.Now()
				require.NoError(b, killed.Kill(b.Context()))
				// The old SFU's last acknowledgements and saves arrive within one round trip.
				time.Sleep(time.Duration(link.roundTripMs+50) * time.Millisecond)
				epoch := g.field.grants.getLast().Epoch
				waitUntil(b, "the leg has rejoined", func() bool {
					grant := g.field.call.inspectSession().State.Grant
					return grant.Outcome == wire.Outcome_RECOVERED && grant.Epoch >= epoch && g.findSFU() != killed
				})
				acknowledgedBytes := g.field.GetStatistics().AcknowledgedBytes
				waitUntil(b, "new bytes are acknowledged", func() bool { return g.field.GetStatistics().AcknowledgedBytes > acknowledgedBytes })
				resumption = max(resumption, time.Since(killedAt))
				sent.waitForUploadProgress()
				save = max(save, time.Since(killedAt))
				require.Equal(b, saved, saved.Subtract(sent.listSentChunks(killedAt)), "saved chunks, less the resent ones")
				require.NoError(b, killed.Restart(b.Context()))
			}
			b.ReportMetric(resumption.Seconds(), "s-to-new-bytes")
			b.ReportMetric(save.Seconds(), "s-to-next-save")
		})
	}
}

// uploadLoad is a number of calls whose technicians each send fileCount files at once, over loopback, to one SFU.
type uploadLoad struct {
	callCount, fileCount int
	fileSize             int64

	sessions       []*client.Session
	transfers      [][]client.TransferID
	completedCount atomic.Int64
}

// addCall offers the files of one call, and pauses them.
func (l *uploadLoad) addCall(b *testing.B, cluster *localcluster.Cluster, operator *api.Client) {
	created, err := operator.CreateCall(b.Context(), api.CreateCallRequest{
		Topology: "sfu", Participants: []api.NewParticipant{{ID: "field", Name: "Field", Role: "field"}},
	})
	require.NoError(b, err)
	session, err := client.Connect(b.Context(), client.Config{
		URLs: cluster.ListURLs(), Token: client.StaticToken(created.Tokens["field"].Token), Store: client.NewDirectoryStore(b.TempDir()),
		Video:      client.VideoConfig{Disabled: true},
		OpenSource: func(name string) (io.ReaderAt, error) { return models.NewContent(name, l.fileSize), nil },
		Events: client.Events{TransferProgressed: func(progress client.Progress) {
			if progress.State == client.TransferCompleted {
				l.completedCount.Add(1)
			}
		}},
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, session.Close()) })
	ids := make([]client.TransferID, l.fileCount)
	for index := range ids {
		ids[index], err = session.SendSource(client.Source{Name: fmt.Sprint(index), Locator: fmt.Sprint(index), Size: l.fileSize})
		require.NoError(b, err)
		require.NoError(b, session.SetTransferPaused(ids[index], true))
	}
	l.sessions, l.transfers = append(l.sessions, session), append(l.transfers, ids)
}

func (l *uploadLoad) sumAcknowledgedBytes() (sum uint64) {
	for _, session := range l.sessions {
		sum += session.GetStatistics().AcknowledgedBytes
	}
	return sum
}

// measurePeakMemory lets the storage fail once the uploads run, until the SFU has accepted nothing for 3 s.
func (l *uploadLoad) measurePeakMemory(b *testing.B, cluster *localcluster.Cluster) (peakBytes int64) {
	sampleUntil := func(interval time.Duration, isDone func() bool) {
		for ; !isDone(); time.Sleep(interval) {
			stats, err := cluster.SFUs[0].GetStats(b.Context())
			require.NoError(b, err)
			peakBytes = max(peakBytes, stats.ResidentBytes)
		}
	}
	for index, session := range l.sessions {
		for _, id := range l.transfers[index] {
			require.NoError(b, session.SetTransferPaused(id, false))
		}
	}
	startBytes := l.sumAcknowledgedBytes()
	sampleUntil(pollInterval, func() bool { return l.sumAcknowledgedBytes() > startBytes+uint64(l.callCount)<<18 })
	require.NoError(b, cluster.SetStorageDown(true))
	var previousBytes uint64
	sampleUntil(3*time.Second, func() bool {
		bytes := l.sumAcknowledgedBytes()
		defer func() { previousBytes = bytes }()
		return bytes == previousBytes
	})
	require.NoError(b, cluster.SetStorageDown(false))
	sampleUntil(200*time.Millisecond, func() bool { return l.completedCount.Load() == int64(l.callCount*l.fileCount) })
	return peakBytes
}

func BenchmarkStoredUploadMemory(b *testing.B) {
	for _, load := range []*uploadLoad{
		{callCount: 1, fileCount: 1, fileSize: 128 << 20}, {callCount: 1, fileCount: 1, fileSize: 2 << 30},
		{callCount: 50, fileCount: 10, fileSize: 2 << 20}, {callCount: 100, fileCount: 5, fileSize: 4 << 20},
		{callCount: 500, fileCount: 1, fileSize: 20 << 20},
	} {
		b.Run(fmt.Sprintf("%dx%dx%dMiB", load.callCount, load.fileCount, load.fileSize>>20), func(b *testing.B) {
			config := newClusterConfig(b.TempDir(), localcluster.Settings{SFU: &localcluster.SFULoadSettings{MaxLegCount: 500, UsesWebRTC: true}})
			config.SFUCount = 1
			cluster, err := localcluster.Start(b.Context(), config)
			require.NoError(b, err)
			b.Cleanup(cluster.Close)
			operator, err := cluster.NewAPIClient()
			require.NoError(b, err)
			for range load.callCount {
				load.addCall(b, cluster, operator)
			}
			b.ReportMetric(float64(load.measurePeakMemory(b, cluster))/1e6, "MB-peak")
		})
	}
}
