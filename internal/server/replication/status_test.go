package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
)

func TestBlockedNodeGoroutineIsNotReady(t *testing.T) {
	node := replicationtest.Start(t, 1, configureText).Node(1)
	unblock := make(chan struct{})
	require.NoError(t, node.Execute(func() {
		select {
		case <-unblock:
		case <-t.Context().Done():
		}
	}))
	testsupport.WaitUntil(t, "the node is not ready", func() bool { return !node.IsReady() })
	require.Contains(t, node.GetStatus().NotReadyCause, "has not run")
	close(unblock)
	testsupport.WaitUntil(t, "the node is ready", node.IsReady)
}
