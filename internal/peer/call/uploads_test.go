package call_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// blockedDisk is the output of a peer whose disk operations never return.
type blockedDisk struct{ engine.Output }

func (blockedDisk) StartOperation(transfer.Operation)    {}
func (blockedDisk) TransferProgressed(transfer.Progress) {}

func TestUploadOutlastsALeaveThatPrecedesTheFirstSFU(t *testing.T) {
	c := newCluster(t, 1, registry.Topology_TOPOLOGY_SFU)
	for _, host := range c.sfus {
		host.kill()
	}
	field := c.join("field", office)
	field.Output = blockedDisk{}
	field.scheduleEvent(time.Second, func(now time.Duration) {
		require.NoError(t, field.device.SendFile(now, &wire.OutgoingFile{Id: 7, File: catalogtest.DescribeFile("abc")}))
	})
	field.scheduleEvent(2*time.Second, func(now time.Duration) {
		require.NoError(t, field.device.ApplyAction(now, &wire.Action{Setting: wire.Setting_LEAVE, Value: true}))
	})
	require.True(t, c.RunUntil(10*time.Second, func() bool { return c.getCall().HasEnded() }))
	upload := c.registry.FindTransfer(c.registry.GetSession("field"), 7)
	require.Equal(t, wire.TransferState_TRANSFER_ACTIVE, upload.GetState(), upload.GetFailure())
	require.True(t, c.getCall().NeedsSFU())
}

func TestUploadOutlastsAnOperatorsEndThatPrecedesItsOffer(t *testing.T) {
	const failure = "the end of the call has failed a file that the device had accepted"
	knownissue.ExpectFailure(t, failure)
	c := newCluster(t, 1, registry.Topology_TOPOLOGY_SFU)
	for _, host := range c.sfus {
		host.kill()
	}
	field := c.join("field", office)
	field.Output = blockedDisk{}
	field.scheduleEvent(time.Second, func(now time.Duration) {
		require.NoError(t, field.device.SendFile(now, &wire.OutgoingFile{Id: 7, File: catalogtest.DescribeFile("abc")}))
		// The offer has not reached the registry, as when the device is offline.
		c.changeCall(&registry.CallChange{End: true})
	})
	require.True(t, c.RunUntil(10*time.Second, func() bool {
		return c.registry.FindTransfer(c.registry.GetSession("field"), 7).GetState() == wire.TransferState_TRANSFER_ACTIVE
	}), failure)
}

func TestDirectCallIsNotHealthyWhileItsUploadReachesNoSFU(t *testing.T) {
	c := newCluster(t, 1, registry.Topology_TOPOLOGY_AUTO)
	field, expert := c.startPair(office)
	for _, host := range c.sfus {
		host.kill()
	}
	field.Output = blockedDisk{}
	c.RunFor(20 * time.Second)
	require.Equal(t, wire.Status_HEALTHY, field.status.Status, "without an upload")
	field.scheduleEvent(0, func(now time.Duration) {
		require.NoError(t, field.device.SendFile(now, &wire.OutgoingFile{Id: 7, File: catalogtest.DescribeFile("abc")}))
	})
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.Status_DEGRADED, field.status.Status)
	require.Equal(t, wire.Reason_FILE_STALLED, field.status.Reason)
	require.Equal(t, wire.Status_HEALTHY, expert.status.Status)

	field.scheduleEvent(0, func(now time.Duration) {
		require.NoError(t, field.device.ApplyAction(now, &wire.Action{Setting: wire.Setting_PAUSE_TRANSFER, Transfer: 7, Value: true}))
	})
	c.RunFor(time.Second)
	require.Equal(t, wire.Status_HEALTHY, field.status.Status, "with a paused upload")
}

func TestUploadWithoutTheRegistryStallsAsSoonAsItsIdleLegIsSilent(t *testing.T) {
	c := newCluster(t, 1, registry.Topology_TOPOLOGY_AUTO)
	field, _ := c.startPair(office)
	field.Output, c.isFrozen = blockedDisk{}, true
	c.findSFU(c.getCall().Sfu).kill()
	field.scheduleEvent(0, func(now time.Duration) {
		require.NoError(t, field.device.SendFile(now, &wire.OutgoingFile{Id: 7, File: catalogtest.DescribeFile("abc")}))
	})
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.Status_RECOVERING, field.status.Status)
	require.Equal(t, wire.Reason_FILE_STALLED, field.status.Reason)
}
