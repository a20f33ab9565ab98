package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

func killShardLeader(t *testing.T, cluster *localcluster.Cluster, sessionID string) {
	var leader *localcluster.Node
	waitUntil(t, "the shard has a leader", func() bool {
		leader, _ = cluster.Signaling[0].FindLeader(t.Context(), sessionID)
		return leader != nil
	})
	require.NoError(t, leader.Kill(t.Context()))
}

func (c *call) waitForReason(expected client.Reason) {
	c.t.Helper()
	waitUntil(c.t, "both peers report "+expected.String(), func() bool {
		return c.field.GetStatus().Reason == expected && c.expert.GetStatus().Reason == expected
	})
}

func TestTransferSurvivesCrashes(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.cluster = startCluster(t, localcluster.Settings{})
		c := startCall(t, options)
		// With one file in each direction, each peer crashes as a sender and as a receiver.
		files := []*file{c.field.sendFile("up.bin", 2*mediumFileSize), c.expert.sendFile("down.bin", 2*mediumFileSize)}
		type snapshot struct {
			file  *file
			saved wire.Ranges
			at    time.Time
		}
		var snapshots []snapshot
		killLeader := func() { killShardLeader(t, c.cluster, c.id) }
		for _, crash := range []func(){c.field.restart, c.expert.restart, killLeader} {
			for _, sent := range files {
				sent.waitForSave()
			}
			for _, sent := range files {
				record := sent.readRecord()
				require.Equal(t, wire.TransferState_TRANSFER_ACTIVE, record.State)
				require.Empty(
					t, wire.Ranges(record.Saved).Subtract(sent.listDurableChunks()),
					"saved chunks that are not durable",
				)
				snapshots = append(snapshots, snapshot{sent, record.Saved, time.Now()})
			}
			crash()
			for _, before := range snapshots {
				require.Empty(
					t, before.saved.Subtract(before.file.readRecord().Saved), "saved chunks that the registry lost",
				)
			}
		}
		for _, before := range snapshots {
			before.file.waitForCompletion()
			require.Equal(
				t, before.saved, before.saved.Subtract(before.file.listSentChunks(before.at)),
				"saved chunks, less the resent ones",
			)
		}
	})
}

func TestNothingIsSavedWithoutRegistryMajority(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{cluster: startCluster(t, localcluster.Settings{})})
	report := c.field.sendFile("report.bin", mediumFileSize)
	report.waitForSave()
	for _, node := range c.cluster.Signaling[1:] {
		require.NoError(t, node.Kill(t.Context()))
	}
	durableAtLoss := report.listDurableChunks()
	c.waitForReason(client.ReasonRegistryUnavailable)
	c.waitForFrames(15)
	require.NotEmpty(t, report.listDurableChunks().Subtract(durableAtLoss))
	for _, p := range c.listPeers() {
		for _, span := range p.getProgress(report).Saved {
			shown := wire.Ranges{}.Add(span.Start, span.End)
			require.Empty(t, shown.Subtract(durableAtLoss), "chunks shown as saved at the %s peer", p.side)
		}
	}
	require.NoError(t, c.cluster.Signaling[1].Restart(t.Context()))
	require.NoError(t, c.cluster.Signaling[2].Restart(t.Context()))
	report.waitForCompletion()
}

func TestBlockedWriteReleasedAfterTakeover(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	report := c.field.sendFile("report.bin", mediumFileSize)
	report.waitForSave()
	blocked, release := c.expert.disk.BlockNextWrite()
	defer release()
	waitUntil(t, "a write blocks", func() bool { return isClosed(blocked) })

	replaced := c.expert.instance
	c.expert.startInstance()
	c.waitForStatus(client.Healthy)
	report.waitForSave()
	release()
	waitUntil(t, "the old instance stops", replaced.hasEnded)
	require.Equal(t, client.ReasonReplaced, replaced.GetStatus().Reason)
	report.waitForCompletion()
}

func TestFullDiskIsBackpressure(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	report := c.field.sendFile("report.bin", mediumFileSize)
	report.waitForSave()
	epoch := c.getEpoch()
	c.expert.disk.SetFaults(faultfs.Faults{Full: true})
	c.waitForReason(client.ReasonStorageBackpressure)
	require.Contains(t, c.expert.GetStatus().Detail, "no space left")
	require.Empty(
		t, wire.Ranges(report.readRecord().Saved).Subtract(report.listDurableChunks()),
		"saved chunks that are not durable",
	)
	c.expert.disk.SetFaults(faultfs.Faults{})
	report.waitForCompletion()
	require.Empty(t, c.listAttemptsAfter(epoch))
}

func TestChangedSourceFailsExplicitly(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	report := c.field.sendFile("report.bin", 2*mediumFileSize)
	report.waitForSave()
	report.current.Store(models.NewContent("edited", report.original.Size()))
	require.Equal(t, client.TransferFailed, report.waitForEnd())
	c.field.sendFile("next.bin", smallFileSize).waitForCompletion()
}

func (f *file) damageStoredBytes() {
	f.waitForSave()
	damaged, err := f.receiver.disk.EditUnfinishedFiles()
	require.NoError(f.sender.call.t, err)
	require.NotEmpty(f.sender.call.t, damaged[wire.TransferID(f.id)])
}

func TestDamagedStoredBytesAreNeverPublished(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	// waitForEnd accepts only a byte-identical file or an explicit failure.
	foundAtCompletion := c.field.sendFile("first.bin", mediumFileSize)
	foundAtCompletion.damageStoredBytes()
	require.NotEqual(t, client.TransferCancelled, foundAtCompletion.waitForEnd())

	foundAtRestart := c.field.sendFile("second.bin", mediumFileSize)
	foundAtRestart.damageStoredBytes()
	c.expert.restart()
	require.NotEqual(t, client.TransferCancelled, foundAtRestart.waitForEnd())
}
