package dataplane_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

func TestFileWithoutMediaResumesDirectlyAfterAnOutage(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(t, seed)
		used := s.newUplink(buildLink(2*mbps, 600*ms, 0))
		upload := s.startUpload(used)
		s.RunFor(5 * time.Second)
		used.setBlocked(linkmodel.AllClasses)
		s.RunFor(3*time.Second + s.DrawDuration(time.Second))
		used.setBlocked(0)
		sentCount := upload.field.segmentCount
		s.RunFor(500 * ms)
		require.Greater(t, upload.field.segmentCount, sentCount, "seed %d", seed)
	}
}

func TestPausesOfALinkAreNotOtherFlows(t *testing.T) {
	s := newSimulation(t, 1)
	var lines strings.Builder
	for instant := time.Duration(0); instant < time.Minute; {
		interval := 2*ms + s.DrawDuration(s.DrawDuration(24*ms))
		for endsAt := instant + 2*time.Second; instant < endsAt; instant += interval {
			if s.Random.IntN(25) == 0 {
				instant += s.DrawDuration(200 * ms)
			}
			fmt.Fprintln(&lines, instant.Milliseconds())
		}
	}
	recorded, err := trace.Parse(strings.NewReader(lines.String()))
	require.NoError(t, err)
	require.Greater(t, measureRecorded(cellularLink, recorded)(s)["%goodput"], 80.0)
}
