package filecopy

import (
	"slices"
	"sync"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// observedStore opens one session and keeps its newest state, which lists the files of earlier runs.
type observedStore struct {
	client.Store
	client.StoreSession
	sessionID string
	// unreleased holds the outcomes that the previous run may not have printed.
	unreleased []*wire.Transfer

	mutex   sync.Mutex
	encoded []byte
	// parsed is nil until getState needs it.
	parsed *wire.PeerState
}

func (s *observedStore) OpenSession(sessionID string, role client.Role) (_ client.StoreSession, err error) {
	s.sessionID = sessionID
	s.StoreSession, err = s.Store.OpenSession(sessionID, role)
	return s, err
}

func (s *observedStore) LoadState() ([]byte, error) {
	encoded, err := s.StoreSession.LoadState()
	s.setState(encoded)
	s.unreleased = s.getState().UnreleasedTransfers
	return encoded, err
}

func (s *observedStore) wasUnreleased(id client.TransferID) bool {
	return slices.ContainsFunc(s.unreleased, func(outcome *wire.Transfer) bool { return outcome.Id == uint64(id) })
}

func (s *observedStore) SaveState(encoded []byte) error {
	s.setState(encoded)
	return s.StoreSession.SaveState(encoded)
}

func (s *observedStore) setState(encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.encoded, s.parsed = encoded, nil
}

// getState reflects every transfer event so far.
func (s *observedStore) getState() *wire.PeerState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parsed == nil {
		s.parsed = &wire.PeerState{}
		_ = s.parsed.UnmarshalVT(s.encoded) // The engine has read or written the same bytes.
	}
	return s.parsed
}
