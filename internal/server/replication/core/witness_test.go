package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
)

func TestRegionRestartsWhileANodeOfAnotherIsDown(t *testing.T) {
	knownissue.ExpectFailure(t, "four running nodes of five commit nothing")
	f := newRegionFixture(t, 1, 5, 1)
	f.Node(4).Crash()
	f.commitRepeatedly(1)
	crashNodes(f.listNodes(0))
	startNodes(f.listNodes(0))
	require.True(t, f.commitWithin(0, 3*blockedTime), "four running nodes of five commit nothing")
}

func TestThirdNodeRestartsWhileTwoAreDown(t *testing.T) {
	knownissue.ExpectFailure(t, "three running nodes of five commit nothing")
	f := newLoadedFixture(t, 1, 5, 1)
	crashNodes(f.Nodes[:3])
	f.Node(3).Start()
	require.True(t, f.commitWithin(0, 3*blockedTime), "three running nodes of five commit nothing")
}
