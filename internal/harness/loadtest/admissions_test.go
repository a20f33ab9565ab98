package loadtest

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

func newGrant(milliseconds int64, waitingCount int) localcluster.Grant {
	return localcluster.Grant{At: time.UnixMilli(milliseconds), WaitingCount: waitingCount}
}

func TestPeakWindowIsNotAlignedToSeconds(t *testing.T) {
	grants := []localcluster.Grant{
		newGrant(0, 0), newGrant(800, 0), newGrant(900, 0), newGrant(1100, 1), newGrant(1100, 0), newGrant(1800, 0),
	}
	if peak := countPeakPerSecond(grants); peak != 4 {
		t.Errorf("the peak is %d, expected the 4 grants from 800 ms to 1100 ms", peak)
	}
}

func TestBudgetShareCountsFailoverButNotIdleTime(t *testing.T) {
	grants := []localcluster.Grant{
		newGrant(0, 0), newGrant(9000, 2), newGrant(9500, 1), newGrant(11_000, 0), newGrant(20_000, 0),
	}
	if seconds, share := measureBacklog(grants, 2); seconds != 2 || share != 0.5 {
		t.Errorf("measureBacklog returned %v s and share %v, expected 2 s and 0.5", seconds, share)
	}
}
