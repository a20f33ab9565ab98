package call_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu"
	"github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const callID = "call"

var nodeURLs = []string{"wss://node"}

// cluster runs the real registry, pool and SFUs on virtual time. A model with one node and no budget replaces signaling.
type cluster struct {
	*virtualtime.Scheduler
	t        testing.TB
	registry *registry.Registry
	keys     *token.KeySet
	pool     *pool.Pool
	sfus     []*sfuHost
	sockets  []*socket
	// bucket is nil in a cluster without files.
	bucket objectstore.Bucket
	// pathEnds holds the ends of each path by its key.
	pathEnds map[string][]*pathEnd
	// isFrozen stops the registry, as the loss of its majority does.
	isFrozen bool
	// lacksAdmissions leaves each request that needs one unanswered, as a long queue does.
	lacksAdmissions bool
	// hasExpiredTokens refuses the hello of each new socket.
	hasExpiredTokens bool
	// attemptCounts and freezeCounts hold the attempts that peers have begun and their reports of freezes, by session.
	attemptCounts, freezeCounts map[string]int
}

// socket is the node's end of a WebSocket.
type socket struct {
	owner      *peer
	deliver    func(*wire.ServerMessage)
	sessionID  string
	role       wire.Role
	instanceID uint64
	// sentVersion is that of the newest update.
	sentVersion uint64
}

func newCluster(t testing.TB, seed uint64, topology registry.Topology) *cluster {
	return newClusterWithBucket(t, seed, topology, nil)
}

func newClusterWithBucket(t testing.TB, seed uint64, topology registry.Topology, bucket objectstore.Bucket) *cluster {
	keys, err := token.NewKeySet(token.Key{ID: "test", Secret: make([]byte, token.MinSecretBytes)})
	require.NoError(t, err)
	c := &cluster{
		Scheduler: virtualtime.NewScheduler(seed), t: t, registry: registry.New(), keys: keys, bucket: bucket,
		pathEnds: map[string][]*pathEnd{}, attemptCounts: map[string]int{}, freezeCounts: map[string]int{},
	}
	c.pool = pool.New(pool.Config{Cluster: c, Logger: discardLogger})
	c.startSFU()
	c.startSFU()
	c.ScheduleEvery(pool.TickInterval, c.placeCalls)
	c.changeCall(&registry.CallChange{Create: &registry.Call{Topology: topology, Participants: []*registry.CallParticipant{newParticipant("field")}}})
	return c
}

// newParticipant returns the technician if id is "field", and otherwise an expert. Their primary leg has their ID.
func newParticipant(id string) *registry.CallParticipant {
	participant := &registry.CallParticipant{Id: id, Name: id, Role: wire.Role_EXPERT, SessionId: id}
	if id == "field" {
		participant.Role = wire.Role_FIELD
	}
	return participant
}

func (c *cluster) getCall() *registry.Call { return c.registry.GetCall(callID) }

func (c *cluster) changeCall(change *registry.CallChange) {
	change.CallId = callID
	c.applyCommand(&registry.Command{ChangeCall: change})
}

// getUnixTimeMs is the wall clock of testing/synctest in a cluster with files, because an SFU compares that with the registry's times.
func (c *cluster) getUnixTimeMs() int64 {
	if c.bucket != nil {
		return time.Now().UnixMilli()
	}
	return 1 + c.Now().Milliseconds()
}

func (c *cluster) applyCommand(command *registry.Command) registry.Result {
	command.TimeMs = c.getUnixTimeMs()
	result := c.registry.Apply(command.Encode()).(registry.Result)
	if c.getCall().GetHasOutdatedLegs() {
		c.changeCall(&registry.CallChange{UpdateLegs: true})
	}
	for _, s := range c.sockets {
		c.sendUpdate(s)
	}
	return result
}

// sendUpdate gives each path a key by which its two ends find each other.
func (c *cluster) sendUpdate(s *socket) {
	session := c.registry.GetSession(s.sessionID)
	if session.GetVersion() <= s.sentVersion || session.GetPeer(s.role) == nil {
		return
	}
	update := c.registry.BuildUpdate(session, s.sentVersion).CloneVT()
	for _, config := range update.PathConfigs {
		config.Username = fmt.Sprint(s.sessionID, "/", config.Id)
	}
	s.sentVersion = update.Version
	s.deliver(&wire.ServerMessage{Update: update})
}

func (c *cluster) handleMessage(s *socket, message *wire.ClientMessage) {
	if message.Ping != 0 {
		s.deliver(&wire.ServerMessage{Pong: message.Ping, PongTimeMs: c.getUnixTimeMs(), PongClockOffsetMs: new(int64), PongClockId: 1})
	}
	if c.isFrozen {
		return
	}
	if c.hasExpiredTokens && s.sessionID == "" {
		s.deliver(&wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_TOKEN_EXPIRED}})
		return
	}
	if hello := message.Hello; hello != nil {
		claims, err := token.ParseUnverified(hello.Token)
		require.NoError(c.t, err)
		s.role, s.instanceID = wire.Role(wire.Role_value[strings.ToUpper(string(claims.Role))]), hello.Instance.Id
		s.sessionID, s.sentVersion = cmp.Or(hello.LegSessionId, claims.SessionID), message.KnownVersion
		s.deliver(&wire.ServerMessage{Welcome: &wire.Welcome{NodeUrls: nodeURLs}})
		c.sockets = append(slices.DeleteFunc(c.sockets, func(other *socket) bool { return other.instanceID == s.instanceID }), s)
		c.applyCommand(&registry.Command{SessionId: s.sessionID, Register: &registry.RegisterInstance{
			Role: s.role, Instance: hello.Instance, Subject: claims.Subject, SessionKnown: hello.SessionKnown,
		}})
	}
	for _, request := range message.Requests {
		c.handleRequest(s, request)
	}
	for _, other := range c.sockets {
		if message.Signal != nil && other.sessionID == s.sessionID && other.role != s.role {
			other.deliver(&wire.ServerMessage{Signal: message.Signal})
		}
	}
}

func (c *cluster) handleRequest(s *socket, request *wire.Request) {
	wrapped := &registry.PeerRequest{Role: s.role, InstanceId: s.instanceID, Request: request}
	if request.NeedsAdmission() {
		wrapped.Admitted, wrapped.Relay = true, &registry.Placement{Config: &wire.PathConfig{Kind: wire.PathKind_RELAY, RelayId: "relay"}}
	}
	// A join waits for the other role.
	if (c.registry.GetSession(s.sessionID).GetPeer(s.role.Other()) == nil || c.lacksAdmissions) && request.NeedsAdmission() {
		return
	}
	result := c.applyCommand(&registry.Command{SessionId: s.sessionID, Request: wrapped})
	if result.Code == wire.Result_APPLIED && request.GetBeginAttempt() != nil {
		c.attemptCounts[s.sessionID]++
	}
	if len(request.GetRecordFreezes().GetFreezes()) > 0 {
		c.freezeCounts[s.sessionID]++
	}
	s.deliver(&wire.ServerMessage{Reply: &wire.Reply{RequestId: request.Id, Result: result.Code}})
}

func (c *cluster) placeCalls() {
	calls, _ := c.ListSFUCalls(context.Background())
	live := slices.DeleteFunc(slices.Clone(c.sfus), func(host *sfuHost) bool { return host.isKilled })
	for _, host := range live {
		c.pool.HandleReport(&host.connection, host.server.BuildReport())
	}
	c.pool.HandleTick(calls)
	for _, host := range live {
		command, err := c.pool.BuildCommand(context.Background(), &host.connection)
		require.NoError(c.t, err)
		command.NodeUrls = nodeURLs
		require.NoError(c.t, host.server.HandleCommand(command))
	}
}

func (c *cluster) ListSFUCalls(context.Context) ([]*registry.Call, error) {
	return slices.DeleteFunc(c.registry.ListCalls(), func(call *registry.Call) bool { return !call.NeedsSFU() }), nil
}

func (c *cluster) AssignSFU(change *registry.CallChange) {
	if !c.isFrozen {
		c.changeCall(change)
	}
}

func (*cluster) LocateCalls(context.Context, []string) ([]*wire.Location, error) { return nil, nil }
func (*cluster) ListTaggedURLs() []string                                        { return nodeURLs }

func (c *cluster) IssueLegToken(_ context.Context, sessionID string, role wire.Role) (string, error) {
	return c.keys.SignClaims(token.Claims{
		SessionID: sessionID, Role: token.Role(strings.ToLower(role.String())), Subject: registry.SFUSubject,
		IssuedAt: time.Unix(1, 0), ExpiresAt: time.Unix(1<<32, 0),
	})
}

// sfuHost implements sfu.Driver.
type sfuHost struct {
	host
	id         string
	server     *sfu.Server
	connection pool.Connection
	legs       []sfuLeg
	// frameCount, speechCount and messageCount are what its legs have received.
	frameCount, speechCount, messageCount int
	// oldestFrameAt is the earliest capture time of those frames, on the cluster's clock, or 0.
	oldestFrameAt time.Duration
}

func (c *cluster) startSFU() {
	started := &sfuHost{host: c.newHost(link{}), id: fmt.Sprint("sfu-", len(c.sfus))}
	started.server = sfu.New(sfu.Config{ID: started.id, Bucket: c.bucket}, started, c.Random.Uint64()|1)
	if c.bucket != nil {
		started.server.AssumeStorageConfirmed()
	}
	c.sfus = append(c.sfus, started)
}

func (c *cluster) findSFU(assignment *registry.SFUAssignment) *sfuHost {
	return c.sfus[slices.IndexFunc(c.sfus, func(host *sfuHost) bool { return host.id == assignment.GetSfuId() })]
}

func (h *sfuHost) kill() {
	h.isKilled = true
	h.cluster.pool.HandleDisconnect(&h.connection)
}

func (h *sfuHost) StartTask(task func()) { h.schedule(0, task) }

// AfterFunc returns no timer, because the SFU stops none.
func (h *sfuHost) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	h.schedule(delay, callback)
	return nil
}

// sfuLeg implements sfu.Session.
type sfuLeg struct {
	*peer
	leg *engine.Leg
}

func (h *sfuHost) StartLeg(config native.Config, stopped func(engine.Status, bool)) (sfu.Session, error) {
	legToken, _ := config.Token(context.Background())
	claims, _ := token.ParseUnverified(legToken)
	role := wire.Role(wire.Role_value[strings.ToUpper(string(claims.Role))])
	stored, err := config.Store.OpenSession(claims.SessionID, role)
	require.NoError(h.cluster.t, err)
	storeID, startCount := stored.GetIdentity()
	p := h.startPeer(engine.Config{
		Role: role, Token: legToken, UnattendedChoices: config.UnattendedChoices, Video: config.Video,
		Instance: &wire.Instance{StoreId: storeID, StartCount: startCount},
	})
	p.onFrame = func(frame wire.Frame) {
		capturedAt := decodeTime(frame.Payload)
		h.frameCount, h.oldestFrameAt = h.frameCount+1, min(cmp.Or(h.oldestFrameAt, capturedAt), capturedAt)
		_ = config.Decoder.Decode(frame)
	}
	p.onAudio = func(packet wire.AudioPacket) { h.speechCount++; config.Events.AudioReceived(packet) }
	p.onMessage = func(message wire.Message) { h.messageCount++; config.Events.MessageReceived(message) }
	openSource := func(id wire.TransferID) (io.ReaderAt, error) { return config.OpenSource(id.String()) }
	p.Output = &fileOutput{peer: p, executor: transferio.NewExecutor(stored, openSource), onProgress: config.Events.TransferProgressed}
	p.onSettings = func() { config.Events.SettingsChanged(p.settings) }
	p.onStop = func() { stopped(p.status, p.device.HasSessionEnded()) }
	started := sfuLeg{p, engine.NewLeg(p.device.Engine)}
	h.legs = append(h.legs, started)
	return started, nil
}

func (l sfuLeg) ReadLeg(read func(time.Duration, *engine.Leg)) { read(l.Now(), l.leg) }

func (l sfuLeg) UpdateLeg(update func(time.Duration, *engine.Leg)) {
	l.handleEvent(func(now time.Duration) { update(now, l.leg) })
}

func (l sfuLeg) SendMessage(message wire.Message) (err error) {
	l.handleEvent(func(now time.Duration) { err = l.device.SendMessage(now, message) })
	return err
}

func (l sfuLeg) BeginClose() { l.scheduleEvent(0, l.device.Close) }
