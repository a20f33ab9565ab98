package main

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loopdisk"
)

func TestAcknowledgedOfferSurvivesAPowerLoss(t *testing.T) {
	disk := loopdisk.Mount(t)
	pool := &receiverPool{outputDirectory: filepath.Join(disk.Directory, "new", "inbox")}
	// The power fails before the receiver connects.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, pool.resumeReceivers(ctx))
	require.NoError(t, pool.startReceiver(ctx, sessionID))
	pool.receivers.Wait()

	pool.outputDirectory = filepath.Join(disk.LosePower(t).Directory, "new", "inbox")
	require.FileExists(t, pool.getPendingPath(sessionID))
}
