package roster_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

func TestLongestListFitsOneMessageAndKeepsEverybodyWhoRemains(t *testing.T) {
	present := roster.Participant{
		ID: strings.Repeat("a", wire.MaxSenderSize), Name: strings.Repeat("<", 64), Role: "expert", State: roster.StateDisconnected, Speaker: 8,
	}
	departed := present
	departed.State = roster.StateLeft
	remaining := slices.Repeat([]roster.Participant{present}, 8)
	payload := roster.Encode(roster.Truncate(slices.Concat(remaining, slices.Repeat([]roster.Participant{departed}, 56))))
	require.NoError(t, wire.Message{Topic: roster.Topic, Payload: payload}.Validate())
	parsed, err := roster.Parse(payload)
	require.NoError(t, err)
	require.Equal(t, remaining, parsed[:8])
}
