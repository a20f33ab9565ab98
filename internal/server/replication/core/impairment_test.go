package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImpairedNodeHandsOverUnlessAllAreImpaired(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	leader, electionCount := f.FindLeader(0), f.countElections()
	setImpaired := func(isLeaderImpaired, areOthersImpaired bool, duration time.Duration) {
		for _, node := range f.Nodes {
			node.Core.SetImpaired(node == leader && isLeaderImpaired || node != leader && areOthersImpaired)
		}
		f.RunFor(duration)
	}
	setImpaired(true, false, time.Second)
	setImpaired(true, true, 10*time.Second)
	require.Equal(t, electionCount, f.countElections())
	require.True(t, leader.Core.IsReady())

	setImpaired(true, false, 3*time.Second)
	require.NotEqual(t, leader.ID, f.FindLeader(0).ID)
	require.False(t, leader.Core.IsReady())
	electionCount = f.countElections()
	f.RunFor(20 * time.Second)
	require.Equal(t, electionCount, f.countElections())

	setImpaired(false, false, time.Second)
	f.waitUntil("balance", f.IsBalanced)
}
