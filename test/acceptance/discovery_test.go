package acceptance

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestPeerThatKnowsOnlyRemovedNodesAsksItsApplication(t *testing.T) {
	t.Parallel()
	peerToken, err := sharedCluster.IssueToken(rand.Text(), token.RoleField, time.Hour)
	require.NoError(t, err)
	session, err := client.Connect(t.Context(), client.Config{
		URLs:      []string{"ws://" + testsupport.ReserveAddress(t)},
		FetchURLs: func(context.Context) ([]string, error) { return sharedCluster.ListURLs(), nil },
		Token:     client.StaticToken(peerToken), Store: client.NewDirectoryStore(t.TempDir()),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, session.Close()) }()
	waitUntil(t, "the registry answers", func() bool { return session.GetStatus().Reason == client.ReasonPeerAbsent })
}
