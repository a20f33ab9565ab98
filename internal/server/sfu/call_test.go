package sfu

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestQueuedMessagesOfARemovedLegLeaveTheChatButNoLatestValue(t *testing.T) {
	server := &Server{config: Config{Logger: slog.New(slog.DiscardHandler)}}
	served := newCall(server, &registry.Call{Sfu: &registry.SFUAssignment{Sequence: 1}})
	removed := &leg{call: served, participant: &registry.CallParticipant{Id: "ben"}}
	served.forwardMessage(removed, wire.Message{Topic: "chat", Payload: []byte("bye"), Sender: "ana"})
	served.forwardMessage(removed, wire.Message{Topic: "pointer", Payload: []byte("1"), LatestValue: true})

	var replayed []wire.Message
	queue := served.history.BuildQueue("chloe")
	queue.SendMessages(func(message wire.Message) bool {
		replayed = append(replayed, message)
		return true
	})
	require.Equal(t, []wire.Message{{Topic: "chat", Payload: []byte("bye"), Sender: "ben"}}, replayed)
}
