package client_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

// refusingStore fails every write of the state, as a full disk does.
type refusingStore struct{ client.Store }

type staleStateSession interface {
	client.StoreSession
	MarkStateStale() error
	IsStateStale() bool
}

type refusingSession struct{ staleStateSession }

func (s refusingStore) OpenSession(sessionID string, role client.Role) (client.StoreSession, error) {
	session, err := s.Store.OpenSession(sessionID, role)
	return refusingSession{session.(staleStateSession)}, err
}

func (refusingSession) SaveState([]byte) error { return os.ErrPermission }

// connectOffline returns an instance that reaches no node, and its first local settings.
func connectOffline(store client.Store) (*client.Session, *client.UserSettings) {
	config, reports := newFileConfig("stale-state", token.RoleField), make(chan *client.UserSettings, 8)
	config.Store, config.Dialer, config.Video.Disabled = store, offlineDialer{}, false
	config.Events.SettingsChanged = func(settings client.Settings) { reports <- settings.Local }
	session := mustConnect(config)
	return session, <-reports
}

func TestSuccessorOfAMuteThatWasNotStoredStartsMutedAndPaused(t *testing.T) {
	store := client.NewDirectoryStore(filepath.Join(t.TempDir(), "store"))
	refused, _ := connectOffline(refusingStore{store})
	require.Error(t, refused.SetMuted(true))
	require.Error(t, refused.Close())

	successor, settings := connectOffline(store)
	require.Equal(t, &client.UserSettings{
		Muted: true, VideoPaused: true, MuteOrigin: client.OriginUnproven, PauseOrigin: client.OriginUnproven,
	}, settings)
	require.NoError(t, successor.SetMuted(false))
	require.NoError(t, successor.SetVideoPaused(false))
	require.NoError(t, successor.Close())

	restarted, settings := connectOffline(store)
	require.Equal(t, &client.UserSettings{}, settings)
	require.NoError(t, restarted.Close())
}

func TestRestartOnANewStoreIsPausedUnlessTheProgramStatesItsChoices(t *testing.T) {
	sessionID := rand.Text()
	expert := newFileConfig(sessionID, token.RoleExpert)
	expert.Video.Disabled, expert.Decoder = false, discardingDecoder{}
	var seenByExpert atomic.Pointer[client.UserSettings]
	expert.Events.SettingsChanged = func(settings client.Settings) { seenByExpert.Store(settings.Remote) }
	defer mustConnect(expert).Close()

	unproven := &client.UserSettings{Muted: true, VideoPaused: true, MuteOrigin: client.OriginUnproven, PauseOrigin: client.OriginUnproven}
	for _, start := range []struct {
		choices  *client.MediaChoices
		expected *client.UserSettings
	}{
		{&client.MediaChoices{}, nil},
		{nil, unproven},
		{&client.MediaChoices{}, &client.UserSettings{}},
		{&client.MediaChoices{Muted: true}, &client.UserSettings{Muted: true, MuteOrigin: client.OriginUnproven}},
	} {
		config := newFileConfig(sessionID, token.RoleField)
		config.Store, config.Video.Disabled, config.UnattendedChoices = client.NewDirectoryStore(t.TempDir()), false, start.choices
		var hasJoined atomic.Bool
		config.Events.GrantAdopted = func(*client.Grant) { hasJoined.Store(true) }
		field := mustConnect(config)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.True(t, hasJoined.Load())
			assert.Equal(t, start.expected, seenByExpert.Load())
		}, 10*time.Second, 10*time.Millisecond)
		require.NoError(t, field.Close())
	}
}
