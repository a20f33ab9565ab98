package call_test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	photoID   = 7
	photoSize = 2_000_000
)

// photoCall is a call whose technician has begun to upload a photo, of which the expert has a part.
type photoCall struct {
	*cluster
	field, expert *participant
	disk          *bufferDisk
	directory     string
	// received is what the expert's application has been told.
	received []transfer.Progress
}

func startPhotoCall(t *testing.T) *photoCall {
	return startPhotoCallWithOffer(t, func(*wire.FileInfo) {})
}

func startPhotoCallWithOffer(t *testing.T, editOffer func(*wire.FileInfo)) *photoCall {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	c := &photoCall{cluster: newClusterWithBucket(t, 1, registry.Topology_TOPOLOGY_SFU, bucket), directory: t.TempDir()}
	c.field, c.expert = c.join("field", cellular), c.join("expert", office)
	photo := make([]byte, photoSize)
	_, err = rand.NewChaCha8([32]byte{}).Read(photo)
	require.NoError(t, err)
	c.disk = &bufferDisk{files: map[string][]byte{"photo": photo}}
	c.disk.attachDevice(c.field)
	stored, err := chunkstore.New(c.directory).OpenSession("expert", wire.Role_EXPERT)
	require.NoError(t, err)
	executor := transferio.NewExecutor(stored, nil)
	t.Cleanup(func() { executor.Close(); require.NoError(t, stored.Close()) })
	c.expert.Output = &fileOutput{
		peer: c.expert.peer, executor: executor, onProgress: func(progress transfer.Progress) { c.received = append(c.received, progress) },
	}
	c.waitForKind(true, c.field, c.expert)
	c.RunFor(5 * time.Second)
	offer := catalogtest.DescribeFile(string(photo))
	editOffer(offer)
	c.field.handleEvent(func(now time.Duration) {
		require.NoError(t, c.field.device.SendFile(now, &wire.OutgoingFile{Id: photoID, Source: "photo", File: offer}))
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return c.expert.device.GetStatistics(c.expert.Now()).ReceivedBytes > photoSize/4 }))
	require.Empty(t, c.received, "the application hears of a file that is not stored")
	return c
}

func (c *photoCall) applyTransferAction(setting wire.Setting, value bool) {
	c.field.handleEvent(func(now time.Duration) {
		require.NoError(c.t, c.field.device.ApplyAction(now, &wire.Action{Setting: setting, Transfer: photoID, Value: value}))
	})
}

// waitForCompletion returns the last of reports.
func (c *photoCall) waitForCompletion(reports *[]transfer.Progress) (last transfer.Progress) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool {
		if len(*reports) > 0 {
			last = (*reports)[len(*reports)-1]
		}
		return last.State.IsTerminal()
	}))
	require.Equal(c.t, wire.TransferState_TRANSFER_COMPLETED, last.State, last.Failure)
	return last
}

func (c *photoCall) requirePhoto() {
	content, err := os.ReadFile(c.waitForCompletion(&c.received).Location)
	require.NoError(c.t, err)
	require.Equal(c.t, c.disk.files["photo"], content)
}

func (c *photoCall) countPartialFiles() (count int) {
	require.NoError(c.t, filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".part" {
			count++
		}
		return err
	}))
	return count
}

func TestOnlineExpertHasThePhotoWhenItIsStored(t *testing.T) {
	c := startPhotoCall(t)
	c.waitForCompletion(&c.disk.progress)
	require.EqualValues(t, photoSize, c.expert.device.GetStatistics(c.expert.Now()).ReceivedBytes)
	c.requirePhoto()
}

func TestPausedUploadDoesNotChangeTheStatusOfAnExpertWithItsPrefetch(t *testing.T) {
	c := startPhotoCall(t)
	statusCount := len(c.expert.statuses)
	c.applyTransferAction(wire.Setting_PAUSE_TRANSFER, true)
	// The SFU withdraws the prefetch meanwhile.
	c.RunFor(3 * time.Minute)
	require.Empty(t, c.expert.statuses[statusCount:])
	require.Zero(t, c.countPartialFiles())
	c.applyTransferAction(wire.Setting_PAUSE_TRANSFER, false)
	c.requirePhoto()
}

func TestCancelledUploadLeavesNothingAtTheExpert(t *testing.T) {
	c := startPhotoCall(t)
	require.Equal(t, 1, c.countPartialFiles())
	c.applyTransferAction(wire.Setting_CANCEL_TRANSFER, true)
	c.RunFor(2 * time.Second)
	require.Zero(t, c.countPartialFiles())
	require.Empty(t, c.received)
}

func TestExpertGetsThePhotoWhosePrefetchEndedWithItsSFU(t *testing.T) {
	c := startPhotoCall(t)
	c.findSFU(c.getCall().Sfu).kill()
	c.requirePhoto()
}

func TestRemovedExpertKeepsNothingOfAPrefetch(t *testing.T) {
	c := startPhotoCall(t)
	c.changeCall(&registry.CallChange{RemoveParticipant: "expert"})
	c.waitForCompletion(&c.disk.progress)
	c.RunFor(5 * time.Second)
	require.Less(t, int(c.expert.device.GetStatistics(c.expert.Now()).ReceivedBytes), photoSize/2)
	require.Zero(t, c.countPartialFiles())
	require.Empty(t, c.received)
}

func TestExpertKeepsNothingOfARemovedTechniciansPrefetch(t *testing.T) {
	c := startPhotoCall(t)
	c.changeCall(&registry.CallChange{RemoveParticipant: "field"})
	c.RunFor(3 * time.Minute)
	require.Zero(t, c.countPartialFiles())
	require.Empty(t, c.received)
}

func TestExpertKeepsNothingOfAPhotoThatFailsItsVerification(t *testing.T) {
	c := startPhotoCallWithOffer(t, func(offer *wire.FileInfo) { offer.Digest[0]++ })
	c.RunFor(time.Minute)
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, c.disk.progress[len(c.disk.progress)-1].State)
	require.Zero(t, c.countPartialFiles())
	require.Empty(t, c.received)
}

func TestOfflineExpertDeletesACancelledPrefetchOnReturn(t *testing.T) {
	c := startPhotoCall(t)
	c.expert.isOffline = true
	c.applyTransferAction(wire.Setting_CANCEL_TRANSFER, true)
	c.RunFor(5 * time.Minute)
	c.expert.isOffline = false
	c.RunFor(time.Minute)
	require.Zero(t, c.countPartialFiles())
	require.Empty(t, c.received)
}

func TestExpertGetsThePhotoWhosePrefetchWasWithdrawnInAnOutage(t *testing.T) {
	c := startPhotoCall(t)
	c.expert.isOffline = true
	c.applyTransferAction(wire.Setting_PAUSE_TRANSFER, true)
	c.RunFor(3 * time.Minute)
	c.applyTransferAction(wire.Setting_PAUSE_TRANSFER, false)
	c.waitForCompletion(&c.disk.progress)
	c.expert.isOffline = false
	c.requirePhoto()
}
