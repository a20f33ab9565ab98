package acceptance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/peer/transport/webrtc"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

// groupCall is a call with the topology "sfu" on its own cluster. Its technician has the ID "field".
type groupCall struct {
	t       testing.TB
	id      string
	cluster *localcluster.Cluster
	api     *api.Client
	// prepareInstance is that of callOptions.
	prepareInstance func(*instance, *client.Config)
	field           *member
	viewers         []*member
}

// member is a participant's device, behind a link of its own. Its name is its ID in upper case.
type member struct {
	*peer
	id string
	// speech holds the sender of each packet of ParticipantAudioReceived.
	speech eventLog[string]
}

const groupCallID = "survey"

func createGroupCall(t testing.TB) *groupCall { return createCallWithTopology(t, "sfu") }

func createCallWithTopology(t testing.TB, topology string) *groupCall {
	config := newClusterConfig(t.TempDir(), localcluster.Settings{})
	config.SFUCount = 2
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return createCallOnCluster(t, cluster, groupCallID, topology)
}

func createCallOnCluster(t testing.TB, cluster *localcluster.Cluster, id, topology string) *groupCall {
	g := &groupCall{t: t, id: id, cluster: cluster}
	var err error
	g.api, err = cluster.NewAPIClient()
	require.NoError(t, err)
	_, err = g.api.CreateCall(t.Context(), api.CreateCallRequest{
		ID: id, Topology: topology, Participants: []api.NewParticipant{{ID: "field", Name: "FIELD", Role: "field"}},
	})
	require.NoError(t, err)
	return g
}

// startGroupCall returns when the technician and viewerCount experts are healthy.
func startGroupCall(t testing.TB, viewerCount int) *groupCall {
	g := createGroupCall(t)
	g.field = g.joinMember("field", scenario.Field)
	for range viewerCount {
		g.joinViewer()
	}
	g.waitUntilHealthy()
	return g
}

func (g *groupCall) inviteMember(id string, side scenario.Side) (api.Invitations, error) {
	participant := api.NewParticipant{ID: id, Name: strings.ToUpper(id), Role: string(side)}
	return g.api.AddParticipant(g.t.Context(), g.id, api.AddParticipantRequest{NewParticipant: participant})
}

func (g *groupCall) joinViewer() *member {
	viewer := g.joinMember(fmt.Sprint("expert-", lastSessionNumber.Add(1)), scenario.Expert)
	g.viewers = append(g.viewers, viewer)
	return viewer
}

// joinMember starts a device without waiting for it.
func (g *groupCall) joinMember(id string, side scenario.Side) *member {
	invitations, err := g.inviteMember(id, side)
	require.NoError(g.t, err)
	participants := invitations.Call.Participants
	index := slices.IndexFunc(participants, func(p api.Participant) bool { return p.ID == id })
	m := &member{id: id}
	leg := &call{t: g.t, id: participants[index].SessionID, startedAt: time.Now(), callOptions: callOptions{
		newTransport: webrtc.New, cluster: g.cluster,
		prepareInstance: func(started *instance, config *client.Config) {
			config.Token = func(context.Context) (string, error) { return invitations.Tokens[id].Token, nil }
			config.Events.ParticipantAudioReceived = func(sender string, _ client.AudioPacket) { m.speech.record(sender) }
			if g.prepareInstance != nil {
				g.prepareInstance(started, config)
			}
		},
	}}
	leg.startShaper(lastSessionNumber.Add(1))
	g.t.Cleanup(leg.checkAndStop)
	m.peer = newPeer(leg, side)
	m.startInstance()
	return m
}

func (g *groupCall) listMembers() []*member { return append([]*member{g.field}, g.viewers...) }

func (g *groupCall) waitUntilHealthy() {
	g.t.Helper()
	g.waitForStatus(client.Healthy, 0, g.listMembers()...)
}

// waitForStatus accepts any reason if reason is 0.
func (g *groupCall) waitForStatus(code client.StatusCode, reason client.Reason, members ...*member) {
	g.t.Helper()
	for _, m := range members {
		waitUntil(g.t, fmt.Sprint(m.id, " is ", code, " with the reason ", reason), func() bool {
			status := m.GetStatus()
			return status.Status == code && (reason == 0 || status.Reason == reason)
		})
	}
}

// requireUndisturbed waits for more pictures at viewers, and fails if one of them has had a stall or a new epoch since.
func (g *groupCall) requireUndisturbed(since time.Time, viewers ...*member) {
	g.t.Helper()
	for _, viewer := range viewers {
		from := time.Now()
		waitUntil(g.t, "frames are decoded", func() bool { return len(viewer.decoded.listEntries(from)) >= 5 })
		require.False(g.t, viewer.statuses.contains(since, func(s client.Status) bool { return s.Status != client.Healthy }), viewer.id)
	}
}

func (m *member) findParticipant(id string) (found client.Participant) {
	for _, participant := range m.ListParticipants() {
		if participant.ID == id {
			found = participant
		}
	}
	return found
}

func (m *member) setOffline(isOffline bool) {
	m.host.ChangeLinks(func(state *scenario.LinkState) {
		if state.Blocked = [2]scenario.Path{}; isOffline {
			state.Blocked = [2]scenario.Path{scenario.PathAll, scenario.PathAll}
		}
	})
}

func (m *member) listMessages() (lines []string) {
	for _, message := range m.received.listAll() {
		lines = append(lines, fmt.Sprintf("%s %s %s", m.findParticipant(message.Sender).Name, message.Topic, message.Payload))
	}
	return lines
}

func (g *groupCall) findSFU() *localcluster.Node {
	record := g.inspectCall()
	return g.cluster.SFUs[slices.IndexFunc(g.cluster.SFUs, func(node *localcluster.Node) bool { return node.Name == record.SFU })]
}

func TestParticipantsJoinAndLeaveAGroupCallWithoutDisturbingTheOthers(t *testing.T) {
	t.Parallel()
	g := startGroupCall(t, 1)
	first, startedAt := g.viewers[0], time.Now()
	require.NoError(t, first.SendMessage(client.Message{Topic: "chat", Payload: []byte("hello")}))
	require.NoError(t, first.SendMessage(client.Message{Topic: "command", Payload: []byte("take a photo")}))
	require.NoError(t, first.SendMessage(client.Message{Topic: "pointer", Payload: []byte("1,1"), LatestValue: true}))
	waitUntil(t, "the technician has the messages", func() bool { return len(g.field.listMessages()) == 3 })
	for range 6 {
		g.joinViewer()
	}
	g.waitUntilHealthy()
	_, err := g.inviteMember("ninth", scenario.Expert)
	require.ErrorContains(t, err, "the call is full")

	name := strings.ToUpper(first.id)
	require.NoError(t, g.field.SendMessage(client.Message{Topic: "pointer", Payload: []byte("0,0"), LatestValue: true}))
	for _, late := range g.viewers[1:] {
		waitUntil(t, "a late joiner has the messages", func() bool { return len(late.listMessages()) >= 3 })
		require.ElementsMatch(t, []string{name + " chat hello", name + " pointer 1,1", "FIELD pointer 0,0"}, late.listMessages())
		require.True(t, late.GetStatus().UsesSFU)
	}
	for _, speaker := range g.listMembers()[:3] {
		for _, listener := range g.listMembers() {
			waitUntil(t, listener.id+" hears "+speaker.id, func() bool {
				speaker.SendAudio([]byte("a packet of speech"), pollInterval)
				return listener == speaker || slices.Contains(listener.speech.listAll(), speaker.id)
			})
		}
		require.NotContains(t, speaker.speech.listAll(), speaker.id)
	}

	removed, leaving := g.viewers[5], g.viewers[6]
	g.viewers = g.viewers[:5]
	// A removed device that never learns of it gets nothing either.
	removed.host.ChangeLinks(func(state *scenario.LinkState) {
		state.Blocked = [2]scenario.Path{scenario.PathControl, scenario.PathControl}
	})
	_, err = g.api.RemoveParticipant(t.Context(), groupCallID, removed.id)
	require.NoError(t, err)
	removedAt := time.Now()
	require.NoError(t, leaving.Leave())
	waitUntil(t, "the technician sees both leave", func() bool {
		return g.field.findParticipant(removed.id).State == client.ParticipantLeft && g.field.findParticipant(leaving.id).State == client.ParticipantLeft
	})
	g.joinViewer()
	g.waitUntilHealthy()
	time.Sleep(time.Until(removedAt.Add(2 * time.Second)))
	g.requireUndisturbed(startedAt, first)
	require.Empty(t, removed.decoded.listSince(removedAt.Add(2*time.Second)))
}

func TestViewersOfAGroupCallSeeTheTrueStateOfTheCamera(t *testing.T) {
	t.Parallel()
	g := createGroupCall(t)
	g.waitForStatus(client.Paused, client.ReasonPeerAbsent, g.joinViewer(), g.joinViewer())
	g.field = g.joinMember("field", scenario.Field)
	g.waitUntilHealthy()
	for _, fault := range []struct {
		setFault func(bool)
		reason   client.Reason
	}{
		{g.field.devices.cameraHung.Store, client.ReasonCaptureFrozen},
		{g.field.setOffline, client.ReasonPublisherStalled},
		{func(isLate bool) {
			g.field.devices.queueDelay.Store(map[bool]int64{true: int64(1100 * time.Millisecond)}[isLate])
		}, client.ReasonVideoLate},
	} {
		fault.setFault(true)
		g.waitForStatus(client.Recovering, fault.reason, g.viewers...)
		fault.setFault(false)
		g.waitUntilHealthy()
	}

	require.NoError(t, g.field.SetMuted(true))
	require.NoError(t, g.field.SetVideoPaused(true))
	g.waitForStatus(client.Paused, client.ReasonUserPaused, g.viewers...)
	waitUntil(t, "a viewer sees the mute", func() bool { return g.viewers[0].findParticipant("field").Muted })
	require.NoError(t, g.field.SetVideoPaused(false))
	g.waitUntilHealthy()
}

func TestTechnicianOfAGroupCallIsHealthyOnlyWhileAViewerIs(t *testing.T) {
	t.Parallel()
	g := startGroupCall(t, 2)
	first, second, startedAt := g.viewers[0], g.viewers[1], time.Now()
	for _, setStopped := range []func(bool){first.setOffline, func(isPaused bool) { require.NoError(t, first.SetVideoPaused(isPaused)) }} {
		setStopped(true)
		waitUntil(t, "the technician sees who has no picture", func() bool {
			return !g.field.findParticipant(first.id).HasPicture && g.field.findParticipant(second.id).HasPicture
		})
		setStopped(false)
		waitUntil(t, "the picture returns", func() bool { return g.field.findParticipant(first.id).HasPicture })
		g.waitUntilHealthy()
	}
	g.requireUndisturbed(startedAt, second)
	require.False(t, g.field.statuses.contains(startedAt, func(s client.Status) bool { return s.Status != client.Healthy }))

	require.NoError(t, first.SetVideoPaused(true))
	second.setOffline(true)
	g.waitForStatus(client.Recovering, client.ReasonViewersStalled, g.field)
	second.setOffline(false)
	g.waitForStatus(client.Healthy, 0, g.field, second)
	require.NoError(t, second.SetVideoPaused(true))
	g.waitForStatus(client.Paused, client.ReasonUserPaused, g.field)
}

func TestGroupCallMovesOffAnSFUThatDiesHangsOrDrains(t *testing.T) {
	t.Parallel()
	g := startGroupCall(t, 2)
	require.NoError(t, g.viewers[1].SetMuted(true))
	generation := uint64(1)
	moveCall := func(cause func(*localcluster.Node, context.Context) error) *localcluster.Node {
		previous := g.findSFU()
		require.NoError(t, cause(previous, t.Context()))
		waitUntil(t, "the call has another SFU", func() bool { return g.findSFU() != previous })
		generation++
		for _, m := range g.listMembers() {
			waitUntil(t, "the leg has recovered with the new SFU", func() bool {
				grant := m.call.inspectSession().State.Grant
				return max(grant.FieldGeneration, grant.ExpertGeneration) == generation && grant.Outcome == wire.Outcome_RECOVERED
			})
		}
		g.waitUntilHealthy()
		return previous
	}
	killed := moveCall((*localcluster.Node).Kill)
	require.NoError(t, killed.Restart(t.Context()))
	require.NoError(t, killed.WaitUntilReady(t.Context()))
	paused := moveCall((*localcluster.Node).Pause)
	resumedAt := time.Now()
	require.NoError(t, paused.Resume(t.Context()))
	waitUntil(t, "the replaced SFU has stopped its primary legs", func() bool {
		var standbyLegCount uint32
		if g.inspectCall().StandbySFU == paused.Name {
			standbyLegCount = uint32(len(g.listMembers()))
		}
		cluster, err := g.api.FetchClusterStatus(t.Context())
		return err == nil && cluster.SFUs[paused.Index].State == api.RelayUp && cluster.SFUs[paused.Index].LegCount == standbyLegCount
	})
	g.requireUndisturbed(resumedAt, g.viewers...)
	moveCall(func(node *localcluster.Node, ctx context.Context) error {
		_, err := g.api.SetSFUDraining(ctx, node.Name, true)
		return err
	})
	waitUntil(t, "the mute has survived", func() bool { return g.field.findParticipant(g.viewers[1].id).Muted })
}

func TestDeploymentWithoutAnSFURefusesAGroupCall(t *testing.T) {
	t.Parallel()
	operator, err := sharedCluster.NewAPIClient()
	require.NoError(t, err)
	_, err = operator.CreateCall(t.Context(), api.CreateCallRequest{Topology: "sfu", Participants: []api.NewParticipant{{Name: "A", Role: "field"}}})
	require.ErrorContains(t, err, "this deployment has no SFU")
}
