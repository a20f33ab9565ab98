package ticketing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/ticketing"
	"github.com/galewright/galewright/internal/wire"
)

// getTicketShare returns what a relay spends after a restart if it sees only a ticket that is issued at now.
func getTicketShare(t *testing.T, directory *ticketing.Directory, now time.Time) int {
	t.Helper()
	claims := &wire.TicketClaims{SessionId: "a"}
	require.NotNil(t, directory.IssueTicket(now, claims))
	return int(claims.RelayShare)
}

func TestSharesOfReplacedRelaysReturnToTheLeaderAndTheirSuccessors(t *testing.T) {
	directory := ticketing.NewDirectory(400)
	reportLoans(directory, startTime, 0, 30, 12)
	ticketShare := getTicketShare(t, directory, startTime)
	assert.Equal(t, 360, directory.CountUnlentShares(startTime.Add(30*time.Second)), "they may be cut off")
	for _, step := range []struct {
		silence              time.Duration
		withheldCount, share int
	}{{150 * time.Second, 180, 6}, {270 * time.Second, 90, 9}, {390 * time.Second, 30, 11}, {time.Hour, 30 * ticketShare, 11}} {
		now := startTime.Add(step.silence)
		reportLoans(directory, now, 30, 60, 0)
		assert.Equal(t, step.withheldCount, directory.CountUnlentShares(now), step.silence)
		assert.EqualValues(t, step.share, directory.GetShare(now), step.silence)
	}
}

func TestSharesOfRelaysThatWereCutOffAtDifferentTimesFitTheBudget(t *testing.T) {
	directory, now := ticketing.NewDirectory(400), startTime
	reportLoans(directory, now, 0, 2, 100)
	now = now.Add(time.Minute)
	reportLoans(directory, now, 2, 6, 40)
	require.EqualValues(t, 40, directory.GetShare(now))
	now = now.Add(time.Minute)
	reportLoans(directory, now, 5, 9, 0)
	assert.LessOrEqual(t, 2*100+3*40+4*int(directory.GetShare(now)), 360)
}

func TestOldTicketsNameNoMoreThanTheShareOfAGrownFleet(t *testing.T) {
	for _, relayCount := range []int{30, 90, 120, 360} {
		directory := ticketing.NewDirectory(400)
		reportLoans(directory, startTime, 0, 3, 100)
		ticketShare := getTicketShare(t, directory, startTime)
		reportLoans(directory, startTime, 0, relayCount, 0)
		assert.LessOrEqual(t, ticketShare, int(directory.GetShare(startTime)), "%d relays", relayCount)
	}
}

func TestLeaderWithholdsTheShareOfOldTicketsAfterTheSharesHaveFallenToZero(t *testing.T) {
	directory := ticketing.NewDirectory(20)
	reportLoans(directory, startTime, 0, 19, 0)
	require.Zero(t, directory.GetShare(startTime))
	later := startTime.Add(time.Minute)
	reportLoans(directory, later, 0, 15, 0)
	assert.Equal(t, 4, directory.CountUnlentShares(later))
}

func TestNewNodeWithholdsTheShareOfARelayThatItHasNeverHeard(t *testing.T) {
	oldNode, newNode, later := ticketing.NewDirectory(400), ticketing.NewDirectory(400), startTime.Add(time.Minute)
	reportLoans(oldNode, startTime, 0, 30, 12)
	reportLoans(oldNode, later, 0, 20, 12)
	reportLoans(newNode, later, 0, 20, 12)
	newNode.AddShares(later, oldNode.ListShares(later))
	assert.Equal(t, 120, newNode.CountUnlentShares(later))
	assert.Len(t, newNode.ListShares(later), 20, "a forwarded report is not forwarded again, which would renew it")
}

func TestShareOfARelayThatReachesOnlyOtherNodesStaysWithheld(t *testing.T) {
	leader, other, later := ticketing.NewDirectory(400), ticketing.NewDirectory(400), startTime.Add(time.Hour)
	reportLoans(leader, startTime, 0, 30, 12)
	reportLoans(leader, later, 1, 30, 12)
	reportLoans(other, later, 0, 30, 12)
	leader.AddShares(later, other.ListShares(later))
	assert.Equal(t, 12, leader.CountUnlentShares(later))
}

func TestRestartedNodeDoesNotEraseTheShareOfACutOffRelay(t *testing.T) {
	for _, isLeaderRestarted := range []bool{false, true} {
		running, restarted, later := ticketing.NewDirectory(400), ticketing.NewDirectory(400), startTime.Add(time.Minute)
		reportLoans(running, startTime, 0, 2, 100)
		// The stored list of relays has no shares, and its times are rounded up.
		restarted.AddSilentRelay("0", later)
		restarted.AddSilentRelay("1", later)
		reportLoans(running, later, 2, 10, 20)
		reportLoans(restarted, later, 2, 10, 20)
		leader, other := running, restarted
		if isLeaderRestarted {
			leader, other = restarted, running
		}
		leader.AddShares(later, other.ListShares(later))
		assert.Equal(t, 200, leader.CountUnlentShares(later), "isLeaderRestarted = %v", isLeaderRestarted)
	}
}
