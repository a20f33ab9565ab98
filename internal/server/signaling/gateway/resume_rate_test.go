package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewSessionsLeaveHellosForResumes(t *testing.T) {
	f := newFixture(t, Config{ResumeRate: 20})
	for range 10 {
		for range 30 {
			f.connectPeer()
		}
		require.False(t, f.resumePeer().isClosed)
		f.advanceTime(TickInterval)
	}
}
