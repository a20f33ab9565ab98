package rendezvous_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/server/relay/ticketing"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

// startDelay is more than a new relay waits for its share.
const startDelay = 3 * time.Second

var secret, startTime = []byte("secret"), time.Unix(1_800_000_000, 0)

// testRelay is a Table with its owner.
type testRelay struct {
	*rendezvous.Table
	*virtualtime.Scheduler
	paths   map[string]*control.Path
	isFull  bool
	onGrant func()
}

func newTestRelay(scheduler *virtualtime.Scheduler) *testRelay {
	r := &testRelay{Scheduler: scheduler, paths: map[string]*control.Path{}, onGrant: func() {}}
	r.restart()
	return r
}

func (r *testRelay) restart() {
	r.Table = rendezvous.NewTable(r.Now(), rendezvous.Config{
		Secret: secret, Owner: r, GetWallTime: r.getWallTime, OnGrant: func(time.Duration) { r.onGrant() },
	})
}

func startRelay() *testRelay {
	r := newTestRelay(virtualtime.NewScheduler(1))
	r.RunFor(startDelay)
	return r
}

func (r *testRelay) getWallTime() time.Time     { return startTime.Add(r.Now()) }
func (r *testRelay) AcceptsPath() bool          { return !r.isFull }
func (r *testRelay) SetPath(path *control.Path) { r.paths[path.Username] = path }
func (r *testRelay) RemovePath(username string) { delete(r.paths, username) }

func (r *testRelay) advanceBy(duration time.Duration) [][]byte {
	r.RunFor(duration)
	return r.Advance(r.Now())
}

func (r *testRelay) handlePacket(client rendezvous.Client, packet []byte) (hasValidTicket bool) {
	request, refusal := r.Authenticate(packet)
	if refusal != nil {
		client.SendPacket(refusal)
	}
	return request != nil && r.HandleRequest(r.Now(), client, request)
}

// holder is one address of an instance with a ticket.
type holder struct {
	relay    *testRelay
	claims   []byte
	key      ticket.Key
	sequence uint64
	received []*wire.RendezvousResponse
}

func (r *testRelay) newHolder(sessionID string, role wire.Role) *holder {
	claims := ticket.Encode(&wire.TicketClaims{
		SessionId: sessionID, Role: role, FieldGeneration: 1, ExpertGeneration: 1, RelayShare: 2, ExpiresAt: startTime.Add(time.Hour).Unix(),
	})
	return &holder{relay: r, claims: claims, key: ticket.DeriveKey(secret, claims)}
}

func (h *holder) SendPacket(encoded []byte) {
	var packet wire.RendezvousPacket
	if err := packet.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	response := &wire.RendezvousResponse{Refusal: packet.Refusal}
	h.key.Open(ticket.Response, packet.Sealed, response)
	h.received = append(h.received, response)
}

func (h *holder) buildPacket(request *wire.RendezvousRequest) []byte {
	h.sequence++
	request.Sequence = h.sequence
	return ticket.Encode(&wire.RendezvousPacket{Claims: h.claims, Sealed: h.key.Seal(ticket.Request, request)})
}

// send returns the relay's answer, or nil.
func (h *holder) send(request *wire.RendezvousRequest) *wire.RendezvousResponse {
	h.received = nil
	if h.relay.handlePacket(h, h.buildPacket(request)); len(h.received) == 0 {
		return nil
	}
	return h.received[0]
}

func (h *holder) requestPath(need wire.PathNeed) *wire.RendezvousResponse {
	return h.send(&wire.RendezvousRequest{PathNeed: need})
}

func buildPart(text string) *wire.RendezvousRequest {
	return &wire.RendezvousRequest{Part: &wire.SignalPart{Count: 1, Data: []byte(text)}}
}

func TestPartsReachOnlyTheOtherInstanceOfTheSamePair(t *testing.T) {
	r := startRelay()
	field, expert, stranger := r.newHolder("a", wire.Role_FIELD), r.newHolder("a", wire.Role_EXPERT), r.newHolder("b", wire.Role_EXPERT)
	successor := r.newHolder("a", wire.Role_EXPERT)
	successor.claims = append(successor.claims, ticket.Encode(&wire.TicketClaims{ExpertGeneration: 2})...)
	successor.key = ticket.DeriveKey(secret, successor.claims)
	for _, h := range []*holder{expert, stranger, successor} {
		require.Zero(t, h.send(&wire.RendezvousRequest{}).Refusal)
	}
	field.send(buildPart("offer"))
	require.Len(t, expert.received, 2)
	assert.Equal(t, "offer", string(expert.received[1].Part.Data))
	assert.Len(t, stranger.received, 1)
	assert.Len(t, successor.received, 1)
}

func TestReorderedPartIsForwardedOnce(t *testing.T) {
	r := startRelay()
	field, expert := r.newHolder("a", wire.Role_FIELD), r.newHolder("a", wire.Role_EXPERT)
	expert.send(&wire.RendezvousRequest{})
	first, second := field.buildPacket(buildPart("first")), field.buildPacket(buildPart("second"))
	for _, packet := range [][]byte{second, first, second, first} {
		r.handlePacket(field, packet)
	}
	require.Len(t, expert.received, 3)
	assert.Equal(t, "first", string(expert.received[2].Part.Data))
}

func TestUnusableTicketsAreRefused(t *testing.T) {
	r := startRelay()
	altered, wrongKey, expert := r.newHolder("a", wire.Role_EXPERT), r.newHolder("a", wire.Role_EXPERT), r.newHolder("a", wire.Role_EXPERT)
	altered.claims, wrongKey.key = r.newHolder("b", wire.Role_EXPERT).claims, ticket.DeriveKey([]byte("other"), wrongKey.claims)
	for _, forger := range []*holder{altered, wrongKey} {
		assert.Equal(t, wire.TicketRefusal_TICKET_INVALID, forger.requestPath(wire.PathNeed_RECOVERY_PATH).Refusal)
	}
	assert.Zero(t, r.GetStats().MeetingCount)

	require.NotNil(t, expert.requestPath(wire.PathNeed_RECOVERY_PATH).Path)
	due := r.advanceBy(control.ReportInterval)
	require.Equal(t, [][]byte{expert.claims}, due)
	r.Revoke(r.Now(), due[0])
	assert.Empty(t, r.paths)
	r.advanceBy(5 * time.Minute)
	for _, revoked := range []*holder{expert, r.newHolder("a", wire.Role_FIELD)} {
		assert.Equal(t, wire.TicketRefusal_TICKET_REVOKED, revoked.requestPath(wire.PathNeed_RECOVERY_PATH).Refusal)
	}

	r.advanceBy(time.Hour)
	assert.Equal(t, wire.TicketRefusal_TICKET_EXPIRED, r.newHolder("c", wire.Role_EXPERT).requestPath(wire.PathNeed_RECOVERY_PATH).Refusal)
	assert.Equal(t, rendezvous.Stats{GrantCount: 1, RefusalCount: 5}, r.GetStats())
}

func TestReplayedRequestNeitherMovesTheAddressNorClosesThePath(t *testing.T) {
	r := startRelay()
	field, expert := r.newHolder("a", wire.Role_FIELD), r.newHolder("a", wire.Role_EXPERT)
	recorded, observer := expert.buildPacket(&wire.RendezvousRequest{}), r.newHolder("a", wire.Role_EXPERT)
	expert.requestPath(wire.PathNeed_RECOVERY_PATH)
	r.handlePacket(observer, recorded)
	field.send(buildPart("answer"))
	assert.Empty(t, observer.received)
	assert.Len(t, expert.received, 2)
	assert.Len(t, r.paths, 1)
}

func TestWhatOneTicketCausesIsBounded(t *testing.T) {
	r := startRelay()
	r.SetShare(100)
	field, expert := r.newHolder("a", wire.Role_FIELD), r.newHolder("a", wire.Role_EXPERT)
	registration := field.buildPacket(&wire.RendezvousRequest{})
	var addresses []*holder
	for range 10 {
		addresses = append(addresses, r.newHolder("a", wire.Role_FIELD))
		r.handlePacket(addresses[len(addresses)-1], registration)
		addresses[len(addresses)-1].received = nil
	}
	for index := range 10_000 {
		request := buildPart("flood")
		request.PathNeed = wire.PathNeed(rand.IntN(2)) * wire.PathNeed_RECOVERY_PATH
		expert.send(request)
		if r.RunFor(time.Millisecond); index%250 == 0 {
			r.Advance(r.Now())
		}
		require.LessOrEqual(t, len(r.paths), 1)
	}
	assert.LessOrEqual(t, r.GetStats().GrantCount, uint64(4), "one path in 3 s")
	assert.InDelta(t, 600, len(addresses[0].received), 2, "50 requests a second, and a burst of 100")
	assert.Empty(t, addresses[4].received)

	r.advanceBy(time.Minute)
	assert.Empty(t, r.paths)
	assert.Zero(t, r.GetStats().MeetingCount)
}

func TestStalledCallsPrecedeStandbys(t *testing.T) {
	r := startRelay()
	r.SetShare(1)
	require.NotNil(t, r.newHolder("first", wire.Role_EXPERT).requestPath(wire.PathNeed_STANDBY_PATH).Path)
	var waiting []*holder
	for need := wire.PathNeed_STANDBY_PATH; need <= wire.PathNeed_RECOVERY_PATH; need++ {
		waiting = append(waiting, r.newHolder(need.String(), wire.Role_EXPERT))
	}
	for len(waiting) > 0 {
		for index, h := range waiting {
			require.Nil(t, h.requestPath(wire.PathNeed_STANDBY_PATH+wire.PathNeed(index)).Path)
		}
		r.advanceBy(1100 * time.Millisecond)
		served := waiting[len(waiting)-1]
		require.Len(t, served.received, 2)
		assert.Contains(t, r.paths, served.received[1].Path.Username)
		waiting = waiting[:len(waiting)-1]
	}
}

func TestPathIsRefusedWithoutCapacityOrBudget(t *testing.T) {
	r := startRelay()
	expert := r.newHolder("a", wire.Role_EXPERT)
	r.RecordLeader(r.Now())
	assert.Equal(t, wire.TicketRefusal_PATH_UNAVAILABLE, expert.requestPath(wire.PathNeed_STANDBY_PATH).Refusal, "a leader has the share")
	r.isFull = true
	assert.Equal(t, wire.TicketRefusal_PATH_UNAVAILABLE, expert.requestPath(wire.PathNeed_RECOVERY_PATH).Refusal)
	r.isFull = false
	r.SetShare(0)
	assert.Equal(t, wire.TicketRefusal_PATH_UNAVAILABLE, expert.requestPath(wire.PathNeed_RECOVERY_PATH).Refusal)
	assert.Empty(t, r.paths)
}

// The admission leader always has a backlog. Each relay is at random times cut off in either direction, restarted,
// asked for many paths, or heard only after seconds.
func TestLeaderAndRelaysTogetherKeepTheBudget(t *testing.T) {
	const rate, relayCount = 20, 6
	for seed := range uint64(20) {
		scheduler := virtualtime.NewScheduler(seed)
		directory := ticketing.NewDirectory(rate)
		queue, err := admission.NewQueue(admission.Config{RatePerSecond: rate}, startTime)
		require.NoError(t, err)
		var grantTimes []time.Duration
		relayGrantCount, peak := 0, 0
		recordGrant := func() {
			grantTimes = append(slices.DeleteFunc(grantTimes, func(at time.Duration) bool { return scheduler.Now()-at >= time.Second }), scheduler.Now())
			peak = max(peak, len(grantTimes))
		}
		for index := range relayCount {
			r := newTestRelay(scheduler)
			r.onGrant = func() { relayGrantCount++; recordGrant() }
			directory.AddSilentRelay(fmt.Sprint(index), startTime)
			runUnreliableRelay(r, fmt.Sprint(index), directory)
		}
		for step := range 12_000 {
			scheduler.RunFor(10 * time.Millisecond)
			now := startTime.Add(scheduler.Now())
			queue.Submit(admission.Request{SessionID: fmt.Sprint(step)}, now)
			queue.SetWithheld(directory.CountUnlentShares(now))
			for range queue.Admit(now) {
				recordGrant()
			}
		}
		require.LessOrEqual(t, peak, rate, "seed %d: the budget is exceeded", seed)
		require.Greater(t, peak, rate*3/4, "seed %d", seed)
		require.Greater(t, relayGrantCount, 100, "seed %d", seed)
	}
}

func runUnreliableRelay(r *testRelay, id string, directory *ticketing.Directory) {
	var hearsLeader, isHeard, hasDemand bool
	var delay, startedAt, deliveredAt time.Duration
	hello := &control.Hello{RelayId: id, TicketSecret: secret}
	var runTick func()
	runTick = func() {
		r.Schedule(control.ReportInterval, runTick)
		if r.Random.IntN(20) == 0 {
			hearsLeader, isHeard, hasDemand = r.Random.IntN(3) > 0, r.Random.IntN(4) > 0, r.Random.IntN(2) == 0
			// A connection's first report is timely, or its handshake would not have completed.
			delay = time.Duration(r.Random.IntN(2)) * r.DrawDuration(5*time.Second)
			if r.Random.IntN(5) == 0 {
				r.restart()
				hello, startedAt, delay, deliveredAt = hello.CloneVT(), r.Now(), 0, 0
			}
		}
		if hearsLeader {
			r.SetShare(directory.GetShare(r.getWallTime()))
			r.RecordLeader(r.Now())
		}
		for range 3 {
			if hasDemand {
				r.newHolder(fmt.Sprint(r.Random.Uint64()), wire.Role_EXPERT).requestPath(wire.PathNeed_RECOVERY_PATH)
			}
		}
		r.Advance(r.Now())
		report, sender := &control.Report{UptimeUs: (r.Now() - startedAt).Microseconds()}, hello
		r.FillReport(r.Now(), report)
		if isFirst := deliveredAt == 0; isFirst || isHeard {
			if deliveredAt = max(deliveredAt, r.Now()+delay); isFirst {
				deliveredAt = r.Now() + time.Millisecond
			}
			r.Schedule(deliveredAt-r.Now(), func() {
				if sender == hello {
					directory.HandleReport(r.getWallTime(), hello, report)
				}
			})
		}
	}
	r.Schedule(r.DrawDuration(control.ReportInterval), runTick)
}

func FuzzHandlePacket(f *testing.F) {
	f.Add(ticket.Encode(buildPart("offer")), []byte{})
	f.Add(ticket.Encode(&wire.RendezvousRequest{Sequence: 1, PathNeed: wire.PathNeed_RECOVERY_PATH, IceUfrag: "u"}), []byte{0x12, 1, 0})
	f.Fuzz(func(t *testing.T, encodedRequest, packet []byte) {
		r := startRelay()
		expert, request := r.newHolder("a", wire.Role_EXPERT), new(wire.RendezvousRequest)
		r.handlePacket(expert, packet)
		if request.UnmarshalVT(encodedRequest) == nil {
			expert.send(request)
		}
		r.advanceBy(2 * time.Minute)
		require.Empty(t, r.paths)
		require.Zero(t, r.GetStats().MeetingCount)
	})
}

func TestReplayedRequestsDoNotSpendTheRateOfTheirInstance(t *testing.T) {
	r := startRelay()
	field, expert, observer := r.newHolder("a", wire.Role_FIELD), r.newHolder("a", wire.Role_EXPERT), r.newHolder("a", wire.Role_EXPERT)
	field.send(&wire.RendezvousRequest{})
	recorded := expert.buildPacket(&wire.RendezvousRequest{})
	r.handlePacket(expert, recorded)
	for range 1000 {
		r.handlePacket(observer, recorded)
	}
	assert.LessOrEqual(t, len(observer.received), 101, "the answers to copies are limited too")
	assert.NotNil(t, expert.send(buildPart("offer")))
	assert.Len(t, field.received, 2)
}

func TestOneTicketKeepsOneAdmissionFromTheLeader(t *testing.T) {
	r := startRelay()
	r.SetShare(100)
	expert := r.newHolder("a", wire.Role_EXPERT)
	for range 120 {
		r.RecordLeader(r.Now())
		if expert.requestPath(wire.PathNeed_RECOVERY_PATH).Path != nil {
			expert.requestPath(wire.PathNeed_NO_PATH_NEED)
		}
		r.advanceBy(control.ReportInterval)
		report := new(control.Report)
		r.FillReport(r.Now(), report)
		require.NotZero(t, report.ShareLentUntilUs)
		require.LessOrEqual(t, report.KeptShare, uint32(1))
	}
	assert.GreaterOrEqual(t, r.GetStats().GrantCount, uint64(5))
}

// countGrants asks for more paths than any share has, and returns how many open at once.
func (r *testRelay) countGrants() (count int) {
	for range 20 {
		h := r.newHolder(fmt.Sprint(r.Random.Uint64()), wire.Role_EXPERT)
		if h.requestPath(wire.PathNeed_RECOVERY_PATH).Path != nil {
			count++
		}
		h.requestPath(wire.PathNeed_NO_PATH_NEED)
	}
	return count
}

func TestCutOffRelaySpendsWhatTheLeaderWithholds(t *testing.T) {
	r, directory := startRelay(), ticketing.NewDirectory(48)
	r.SetShare(directory.GetShare(startTime))
	r.RunFor(startDelay)
	assert.Equal(t, 1, r.countGrants(), "no leader knows of the relay yet")
	r.RecordLeader(r.Now())
	directory.HandleReport(r.getWallTime(), &control.Hello{RelayId: "a", TicketSecret: secret}, &control.Report{Share: 12})
	r.RunFor(time.Minute)
	for _, expected := range []int{12, 6, 3, 1, 1} {
		assert.Equal(t, expected, r.countGrants())
		assert.Equal(t, expected, directory.CountUnlentShares(r.getWallTime()))
		r.RunFor(control.ShareHalfLife)
	}
	r.RecordLeader(r.Now())
	assert.Equal(t, 1, r.countGrants(), "the leader has just spent the rest")
	r.RunFor(startDelay)
	assert.Equal(t, 12, r.countGrants())
}

// The relay and a shard leader are on one side of a partition, and the admission leader is on the other.
func TestRelayBesideACutOffShardLeaderSpendsWhatTheLeaderWithholds(t *testing.T) {
	knownissue.ExpectFailure(t, "the relay spends more than the admission leader withholds")
	r, directory := startRelay(), ticketing.NewDirectory(48)
	r.SetShare(directory.GetShare(startTime))
	directory.HandleReport(r.getWallTime(), &control.Hello{RelayId: "a", TicketSecret: secret}, &control.Report{Share: 12})
	var experts []*holder
	for index := range 12 {
		experts = append(experts, r.newHolder(fmt.Sprint(index), wire.Role_EXPERT))
	}
	runReportInterval := func() {
		r.RecordLeader(r.Now())
		r.advanceBy(control.ReportInterval)
		r.FillReport(r.Now(), new(control.Report))
	}
	for r.Now() < 2*control.ShareHalfLife {
		runReportInterval()
	}
	for len(r.paths) == 0 && r.Now() < 3*control.ShareHalfLife {
		for _, expert := range experts {
			expert.requestPath(wire.PathNeed_RECOVERY_PATH)
		}
		runReportInterval()
	}
	require.NotEmpty(t, r.paths)
	assert.LessOrEqual(t, len(r.paths), directory.CountUnlentShares(r.getWallTime()), "the relay spends more than the admission leader withholds")
}

// The operator lowers admission-rate after a ticket was issued, and all relays then restart without a node.
func TestRestartedRelaysKeepAnAdmissionRateBelowTheirCount(t *testing.T) {
	knownissue.ExpectFailure(t, "the relays exceed the budget")
	const loweredRate = ticket.MaxRelayCount - 1
	directory, scheduler := ticketing.NewDirectory(400), virtualtime.NewScheduler(1)
	for index := range ticket.MaxRelayCount {
		directory.HandleReport(startTime, &control.Hello{RelayId: fmt.Sprint(index), TicketSecret: secret}, &control.Report{})
	}
	issued := directory.IssueTicket(startTime, &wire.TicketClaims{SessionId: "a", Role: wire.Role_EXPERT, ExpiresAt: startTime.Add(time.Hour).Unix()})
	var experts []*holder
	for _, listed := range issued.Relays {
		r := newTestRelay(scheduler)
		r.SetShare(0) // The share of the lowered rate.
		r.restart()
		experts = append(experts, &holder{relay: r, claims: issued.Claims, key: ticket.Key(listed.Key)})
	}
	scheduler.RunFor(startDelay)
	grantCount := 0
	for _, expert := range experts {
		if expert.requestPath(wire.PathNeed_RECOVERY_PATH).Path != nil {
			grantCount++
		}
	}
	require.NotZero(t, grantCount)
	assert.LessOrEqual(t, grantCount, loweredRate, "the relays exceed the budget")
}

func TestHandlePacketReportsOnlyValidTickets(t *testing.T) {
	r := startRelay()
	expert, forger := r.newHolder("a", wire.Role_EXPERT), r.newHolder("a", wire.Role_EXPERT)
	forger.key = ticket.Key{}
	assert.False(t, r.handlePacket(forger, nil))
	assert.False(t, r.handlePacket(forger, forger.buildPacket(&wire.RendezvousRequest{})))
	assert.True(t, r.handlePacket(expert, expert.buildPacket(&wire.RendezvousRequest{})))
	r.Revoke(r.Now(), expert.claims)
	assert.False(t, r.handlePacket(expert, expert.buildPacket(&wire.RendezvousRequest{})))
}
