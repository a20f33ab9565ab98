package ticketing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/ticketing"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

var startTime = time.Unix(1_800_000_000, 0)

// reportLoans lets the relays from firstIndex to endIndex lend their share for a second.
func reportLoans(directory *ticketing.Directory, now time.Time, firstIndex, endIndex int, share uint32) {
	for index := firstIndex; index < endIndex; index++ {
		hello := &control.Hello{RelayId: fmt.Sprint(index), Region: fmt.Sprint(index % 3), TicketSecret: fmt.Append(nil, "secret ", index)}
		directory.HandleReport(now, hello, &control.Report{Share: share, ShareLentUntilUs: time.Second.Microseconds()})
	}
}

func listRelayIDs(issued *wire.RelayTicket) (ids []string) {
	for _, relay := range issued.Relays {
		ids = append(ids, relay.RelayId)
	}
	return ids
}

func TestLeaderLosesOnlyTheSharesOfSilentRelays(t *testing.T) {
	directory := ticketing.NewDirectory(400)
	reportLoans(directory, startTime, 0, 30, 12)
	assert.EqualValues(t, 12, directory.GetShare(startTime))
	assert.Zero(t, directory.CountUnlentShares(startTime))

	later := startTime.Add(time.Minute)
	reportLoans(directory, later, 0, 20, 12)
	assert.Equal(t, 120, directory.CountUnlentShares(later))
	assert.Equal(t, 360, directory.CountUnlentShares(later.Add(time.Second)), "the leader keeps a tenth")

	later = later.Add(ticket.Lifetime + time.Minute)
	reportLoans(directory, later, 0, 20, 12)
	assert.Zero(t, directory.CountUnlentShares(later), "no ticket names the others any more")
}

func TestNewRelaysGetNoneOfASilentRelaysShare(t *testing.T) {
	directory := ticketing.NewDirectory(400)
	reportLoans(directory, startTime, 0, 2, 100)
	assert.EqualValues(t, 100, directory.GetShare(startTime))
	later := startTime.Add(time.Minute)
	reportLoans(directory, later, 2, 10, 0)
	assert.EqualValues(t, 20, directory.GetShare(later))
}

func TestRelayOfAnEarlierReleaseHasNeitherShareNorTickets(t *testing.T) {
	directory := ticketing.NewDirectory(400)
	directory.AddSilentRelay("old", startTime)
	directory.HandleReport(startTime, &control.Hello{RelayId: "old"}, &control.Report{})
	assert.Zero(t, directory.CountUnlentShares(startTime))
	assert.Nil(t, directory.IssueTicket(startTime, &wire.TicketClaims{SessionId: "a"}))
}

func TestTicketsOfBothRolesListTheSameRelaysInAlternatingRegions(t *testing.T) {
	directory, reversed := ticketing.NewDirectory(400), ticketing.NewDirectory(400)
	reportLoans(directory, startTime, 0, 30, 12)
	reportLoans(reversed, startTime, 15, 30, 12)
	reportLoans(reversed, startTime, 0, 15, 12)
	firstRelayIDs := map[string]bool{}
	for index := range 300 {
		field := directory.IssueTicket(startTime, &wire.TicketClaims{SessionId: fmt.Sprint(index), Role: wire.Role_FIELD})
		expert := reversed.IssueTicket(startTime, &wire.TicketClaims{SessionId: fmt.Sprint(index), Role: wire.Role_EXPERT})
		require.Len(t, field.Relays, ticket.MaxRelayCount)
		require.Equal(t, listRelayIDs(field), listRelayIDs(expert))
		require.NotEqual(t, field.Relays[0].Key, expert.Relays[0].Key)
		regions := map[int]bool{}
		for _, id := range listRelayIDs(field)[:3] {
			var relayIndex int
			_, err := fmt.Sscan(id, &relayIndex)
			require.NoError(t, err)
			regions[relayIndex%3] = true
		}
		require.Len(t, regions, 3)
		firstRelayIDs[field.Relays[0].RelayId] = true
	}
	assert.Len(t, firstRelayIDs, 30)
}

func TestTicketsAreRenewedSoonerAfterARelayHasChangedItsSecret(t *testing.T) {
	directory, now := ticketing.NewDirectory(400), startTime
	for ; now.Sub(startTime) < time.Hour; now = now.Add(10 * time.Second) {
		reportLoans(directory, now, 0, 1, 100)
	}
	previous := directory.IssueTicket(now, &wire.TicketClaims{})
	assert.EqualValues(t, 600_000, previous.RenewAfterMs)
	directory.HandleReport(now, &control.Hello{RelayId: "0", TicketSecret: []byte("rotated")}, &control.Report{})
	renewed := directory.IssueTicket(now, &wire.TicketClaims{})
	assert.EqualValues(t, 5_000, renewed.RenewAfterMs)
	assert.NotEqual(t, previous.Relays[0].Key, renewed.Relays[0].Key)
}
