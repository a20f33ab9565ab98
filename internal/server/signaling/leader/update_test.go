package leader

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// changeTransfers applies buildChange for the IDs from 1 to count, at a rate within the budgets.
func (p *fakePeer) changeTransfers(count uint64, buildChange func(id uint64) *wire.TransferChange) {
	for first := uint64(1); first <= count; first += 100 {
		var changes []*wire.TransferChange
		for id := first; id <= min(count, first+99); id++ {
			changes = append(changes, buildChange(id))
		}
		requestID := p.submitRequest(registrytest.NewChanges(changes...))
		p.fixture.advanceTime(100 * time.Millisecond)
		require.Equal(p.fixture.t, wire.Result_APPLIED, p.getReply(requestID).GetResult())
	}
}

func newFailure(id uint64) *wire.TransferChange {
	return &wire.TransferChange{Id: id, State: wire.TransferState_TRANSFER_FAILED}
}

// restart connects the next instance of the store, whose first message has the hello and the rejoin.
func (p *fakePeer) restart(unfinishedTransfers ...uint64) *fakePeer {
	hello, join := p.hello.CloneVT(), registrytest.NewJoin()
	hello.Instance.Id += 1000
	hello.Instance.StartCount++
	hello.UnfinishedTransfers = unfinishedTransfers
	return p.fixture.sendFirstMessage(p.sessionID, &wire.ClientMessage{Hello: hello, Requests: []*wire.Request{join}})
}

func TestHelloWithRejoinNeedsNoSecondMessage(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	restarted := field.restart()
	f.advanceTime(TickInterval)
	require.EqualValues(t, 2, restarted.grant.Epoch)
	require.EqualValues(t, 2, restarted.grant.FieldGeneration)
	require.Contains(t, restarted.pathConfigs, restarted.grant.PreferredPath)
}

func TestRejoinSizeIsIndependentOfFinishedTransfers(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.changeTransfers(2001, registrytest.NewOffer)
	field.changeTransfers(2000, newFailure)
	restarted := field.restart(5)
	f.waitForEpoch(restarted, 2)
	t.Log("bytes received:", restarted.receivedSize)
	require.Less(t, restarted.receivedSize, earlierOutcomeSize+2000)
	for id, isExpected := range map[uint64]bool{5: true, 6: false, 7: false, 2000: true, 2001: true} {
		require.Equal(t, isExpected, restarted.transfers[id] != nil, "transfer %d", id)
	}

	restarted.submitRequest(registrytest.NewChanges(registrytest.NewOffer(6), &wire.TransferChange{Id: 7}))
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, restarted.transfers[6].GetState())
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, restarted.transfers[7].GetState())
}

func TestSocketThatNeverAdvancesItsVersionGetsEachChangeOnce(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	field.changeTransfers(2000, registrytest.NewOffer)
	expert.receivedSize = 0
	for index := range 100 {
		expert.knownVersion = 0
		expert.sendReport(wire.Status(index % 2))
		expert.knownVersion = 0
		expert.submitRequest(registrytest.NewDrop(99))
	}
	require.Less(t, expert.receivedSize, 20_000)
}

func TestRepeatedHellosAreLimitedByTheSizeOfTheirUpdates(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	field.changeTransfers(2000, registrytest.NewOffer)
	for range 19 {
		expert = f.openSocket(expert.sessionID, expert.hello)
	}
	require.Contains(t, expert.socketError.GetMessage(), "limit of session state")
	f.advanceTime(time.Duration(expert.socketError.RetryAfterMs) * time.Millisecond)
	require.Len(t, f.openSocket(expert.sessionID, expert.hello).transfers, 2000)
}

func TestGapInUpdatesIsRepairedAtOnce(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.losesPushes = true
	field.changeTransfers(1, registrytest.NewOffer)
	f.losesPushes = false
	expert.beginStep(wire.Step_WAIT, 0)
	f.advanceTime(TickInterval)
	require.Len(t, expert.transfers, 1)
	require.Equal(t, field.knownVersion, expert.knownVersion)
}

func TestRejoinListsOldFailureWithItsReplacement(t *testing.T) {
	const completed, failed = wire.TransferState_TRANSFER_COMPLETED, wire.TransferState_TRANSFER_FAILED
	var transfers []*wire.Transfer
	addTransfer := func(name string, state wire.TransferState) {
		id := uint64(len(transfers) + 1)
		file := &wire.FileInfo{Name: name}
		transfers = append(transfers, &wire.Transfer{Id: id, Version: id, State: state, File: file})
	}
	addTransfer("a.jpg", failed)
	addTransfer("a.jpg", completed)
	for range 2000 {
		addTransfer("b.jpg", completed)
	}
	s := session{state: &registry.Session{Expert: &registry.Participant{RegisteredVersion: 3000}}}
	listed := s.omitEarlierOutcomes(transfers, wire.Role_EXPERT, nil)
	require.Equal(t, []uint64{1, 2}, []uint64{listed[0].Id, listed[1].Id})
	require.Greater(t, listed[2].Id, uint64(1500))
}

func TestRepeatedHellosPayForTheOutcomesThatTheyOmit(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.changeTransfers(2000, registrytest.NewOffer)
	field.changeTransfers(2000, newFailure)
	field = field.restart()
	require.Nil(t, field.socketError)
	for range 18 {
		field = f.openSocket(field.sessionID, field.hello)
	}
	require.Contains(t, field.socketError.GetMessage(), "limit of session state")
}

func TestRepeatedAttachmentNeitherCopiesALargeUpdateNorClosesItsSocket(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	for id := range uint64(1900) {
		offer := registrytest.NewOffer(id + 1)
		offer.Offer.Metadata = []byte(`{"key":"` + strings.Repeat("x", 1000) + `"}`)
		field.submitRequest(registrytest.NewChanges(offer))
		f.advanceTime(TickInterval)
	}
	f.advanceTime(2 * time.Second)
	counter := channelCounter{f.leaders[1].config.Network, map[mesh.Channel]int{}}
	f.leaders[1].config.Network, f.losesPushes = counter, true
	expert.socket.Close()
	expert = f.openSocket(expert.sessionID, expert.hello)
	f.advanceTime(900 * time.Millisecond)
	require.Equal(t, 1, counter.counts[nodewire.GatewayChannel])
	f.losesPushes = false
	f.advanceTime(2 * wire.ReportInterval)
	require.False(t, expert.isSilent, "the socket was closed")
	require.Len(t, expert.transfers, 1900)
}
