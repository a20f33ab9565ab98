package registry_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	sessionID = "session"
	field     = wire.Role_FIELD
	expert    = wire.Role_EXPERT
)

// fixture is a registry with one session.
type fixture struct {
	*registry.Registry
	t require.TestingT
}

// newJoiningFixture has registered instance 1 as the field peer and 2 as the expert.
func newJoiningFixture(t require.TestingT) fixture {
	f := fixture{registry.New(), t}
	f.registerInstance(field, registrytest.NewInstance(1))
	f.registerInstance(expert, registrytest.NewInstance(2))
	return f
}

// newFixture has also recovered under epoch 1 on direct path 1, with relay path 2 as a spare.
func newFixture(t require.TestingT) fixture {
	f := newJoiningFixture(t)
	f.requireApplied(expert, registrytest.NewJoin(), registrytest.NewCompletion(1))
	return f
}

func (f fixture) getSession() *registry.Session { return f.GetSession(sessionID) }

func (f fixture) applyCommand(command *registry.Command) registry.Result {
	command.SessionId = sessionID
	return f.Apply(command.Encode()).(registry.Result)
}

func (f fixture) registerInstance(role wire.Role, instance *wire.Instance) wire.ErrorCode {
	return f.applyCommand(
		&registry.Command{Register: &registry.RegisterInstance{Role: role, Instance: instance, TokenRecent: true}},
	).Error
}

// buildCommand wraps a request of role's current instance, with an admission and a relay if it needs them.
func (f fixture) buildCommand(role wire.Role, epoch uint64, request *wire.Request) *registry.Command {
	request.Epoch = epoch
	wrapped := &registry.PeerRequest{Role: role, InstanceId: f.getSession().GetPeer(role).Instance.Id, Request: request}
	if request.NeedsAdmission() {
		wrapped.Admitted, wrapped.Relay = true, &registry.Placement{Config: &wire.PathConfig{RelayId: "relay"}}
	}
	return &registry.Command{Request: wrapped}
}

func (f fixture) submitRequest(role wire.Role, request *wire.Request) wire.Result {
	return f.applyCommand(f.buildCommand(role, f.getSession().Grant.Epoch, request)).Code
}

func (f fixture) requireApplied(role wire.Role, requests ...*wire.Request) {
	for index, request := range requests {
		require.Equal(f.t, wire.Result_APPLIED, f.submitRequest(role, request), "request at index %d", index)
	}
}

func (f fixture) takeSnapshot() []byte {
	snapshot, err := f.Snapshot()
	require.NoError(f.t, err)
	return snapshot
}

// describePaths lists the paths as in "1:direct:active:preferred 2:relay:spare".
func (f fixture) describePaths() string {
	grant := f.getSession().Grant
	var descriptions []string
	for _, path := range grant.Paths {
		description := fmt.Sprintf("%d:%s", path.Id, strings.ToLower(path.Kind.String()))
		if !path.InUse {
			description += ":spare"
		}
		if path.Id == grant.ActivePath {
			description += ":active"
		}
		if path.Id == grant.PreferredPath {
			description += ":preferred"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, " ")
}
