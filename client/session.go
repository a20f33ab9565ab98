// Package client is the Go SDK of the Galewright session layer. A Session
// carries video, audio, messages and files between a field peer and an expert,
// and recovers from stalls by itself.
package client

import (
	"context"
	"fmt"

	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/wire"
)

// Role is Field or Expert.
type Role int32

// The two roles. Only the field peer has a camera from the start; either may publish tracks, and send files, audio and messages.
const (
	Field  = Role(wire.Role_FIELD)
	Expert = Role(wire.Role_EXPERT)
)

func (r Role) String() string { return wire.Role(r).String() }

// Other returns the role of the other peer.
func (r Role) Other() Role { return Role(wire.Role(r).Other()) }

// Session is one instance of one peer. Its methods are safe for concurrent use.
type Session struct{ driver *native.Session }

// Connect opens the session that the token names, and returns without waiting
// for the network. It replaces any earlier instance of the same role. ctx bounds
// only the first call of config.Token.
func Connect(ctx context.Context, config Config) (*Session, error) {
	if config.Network != nil && (config.ListUplinks != nil || config.BindSocket != nil) {
		return nil, fmt.Errorf("%w: ListUplinks and BindSocket need the default Network", ErrInvalidConfig)
	}
	driver, err := native.Connect(ctx, config.buildDriverConfig())
	if err != nil {
		return nil, err
	}
	return &Session{driver}, nil
}

// GetRole returns the role that the token names.
func (s *Session) GetRole() Role { return Role(s.driver.GetRole()) }

// Done is closed when the session has ended or been closed, after the last event.
func (s *Session) Done() <-chan struct{} { return s.driver.Done() }

// Leave ends the session for both peers. Done is closed once the registry has recorded it.
func (s *Session) Leave() error { return s.driver.Leave() }

// Close stops this instance without ending the session, so a later Connect resumes
// it. It returns an error if a user's choice or an outgoing transfer is not stored,
// or if the store has stopped responding.
func (s *Session) Close() error { return s.driver.Close() }
