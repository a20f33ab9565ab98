package acceptance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func (g *groupCall) waitForKind(usesSFU bool) {
	g.t.Helper()
	for _, m := range g.listMembers() {
		waitUntil(g.t, fmt.Sprint(m.id, " is healthy, and UsesSFU is ", usesSFU), func() bool {
			status := m.GetStatus()
			return status.Status == client.Healthy && status.UsesSFU == usesSFU
		})
	}
}

func (g *groupCall) inspectCall() api.CallRecord {
	record, err := api.RequestCall[api.CallRecord](g.t.Context(), g.api, "GET", g.id, "", nil)
	require.NoError(g.t, err)
	return record
}

func (g *groupCall) removeNewestViewer() {
	removed := g.viewers[len(g.viewers)-1]
	_, err := g.api.RemoveParticipant(g.t.Context(), g.id, removed.id)
	require.NoError(g.t, err)
	g.viewers = g.viewers[:len(g.viewers)-1]
}

func TestCallMovesToAnSFUForAThirdPersonAndBack(t *testing.T) {
	t.Parallel()
	g := createCallWithTopology(t, "auto")
	g.field = g.joinMember("field", scenario.Field)
	first := g.joinViewer()
	var sent []string
	chat := func() {
		sent = append(sent, fmt.Sprint("FIELD chat ", len(sent)))
		require.NoError(t, g.field.SendMessage(client.Message{Topic: "chat", Payload: fmt.Append(nil, len(sent)-1)}))
	}
	chatUntilKind := func(usesSFU bool) {
		waitUntil(t, "the technician has switched", func() bool { chat(); return g.field.GetStatus().UsesSFU == usesSFU })
		chat()
		g.waitForKind(usesSFU)
		require.Equal(t, !usesSFU, g.inspectCall().EndToEndEncrypted)
		waitUntil(t, "the expert hears the technician", func() bool {
			since := time.Now()
			g.field.SendAudio([]byte("a packet of speech"), pollInterval)
			return slices.Contains(first.speech.listSince(since.Add(-time.Second)), "field")
		})
	}
	g.waitForKind(false)
	chat()
	require.NoError(t, first.SetMuted(true))

	third := g.joinViewer()
	chatUntilKind(true)
	waitUntil(t, "the third person sees the mute and has chat", func() bool {
		return third.findParticipant(first.id).Muted && len(third.listMessages()) > 0
	})
	require.NotContains(t, third.listMessages(), sent[0], "the chat of the direct call has reached the SFU")

	g.removeNewestViewer()
	removedAt := time.Now()
	chatUntilKind(false)
	waitUntil(t, "the list shows the picture of the direct leg", func() bool { return g.field.findParticipant(first.id).HasPicture })
	waitUntil(t, "the expert has the chat", func() bool { return slices.Contains(first.listMessages(), sent[len(sent)-1]) })
	require.Equal(t, sent, first.listMessages())
	require.True(t, g.field.settings.getLast().Remote.Muted)
	require.Empty(t, third.decoded.listSince(removedAt.Add(2*time.Second)))
}

// BenchmarkGroupSwitch reports the longest gap of the expert who stays.
func BenchmarkGroupSwitch(b *testing.B) {
	for name, roundTrip := range fieldRoundTrips {
		b.Run(name, func(b *testing.B) {
			g := createCallWithTopology(b, "auto")
			g.joinAtFullRate(1, roundTrip)
			time.Sleep(settlingTime)
			var joinGap, returnGap time.Duration
			for b.Loop() {
				startedAt := time.Now()
				g.joinViewer()
				g.waitForKind(true)
				time.Sleep(settlingTime / 2)
				joinGap, startedAt = max(joinGap, g.viewers[0].findLongestGap(startedAt)), time.Now()
				g.removeNewestViewer()
				g.waitForKind(false)
				time.Sleep(settlingTime / 2)
				returnGap = max(returnGap, g.viewers[0].findLongestGap(startedAt))
			}
			b.ReportMetric(joinGap.Seconds(), "s-gap-to-three")
			b.ReportMetric(returnGap.Seconds(), "s-gap-to-two")
		})
	}
}
