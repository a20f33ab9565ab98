package main

import (
	"encoding/binary"
	"log"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/wire"
)

// The generator reaches shard leaders over the mesh, as a gateway does.
const (
	generatorID mesh.NodeID = 100
	// epochChannel carries (shard, key, expected epoch) to a node and (shard, key,
	// expected epoch, resulting epoch) back.
	epochChannel mesh.Channel = 2
	// leaderChannel carries (shard, term) from a new leader.
	leaderChannel mesh.Channel = 3
)

func encodeFields(fields ...uint64) []byte {
	message := make([]byte, 0, 8*len(fields))
	for _, field := range fields {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	return message
}

func decodeField(message []byte, index int) uint64 { return binary.BigEndian.Uint64(message[8*index:]) }

func openMesh(id mesh.NodeID, clusterID string) (endpoint *mesh.Mesh, address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	endpoint, err = mesh.New(mesh.Config{ID: id, ClusterID: clusterID, Listener: listener})
	return endpoint, listener.Addr().String(), err
}

var nodeProgram = &subprocess.Program{Name: "node", NewService: func() any { return &NodeService{} }}

// NodeService is the child process that runs one registry node.
type NodeService struct {
	mesh   *mesh.Mesh
	node   *replication.Node
	shards map[replication.ShardID]*registry.Registry
}

// NodeSettings configures a [NodeService].
type NodeSettings struct {
	ID                                     mesh.NodeID
	ClusterID, Directory, GeneratorAddress string
	ShardCount                             int
	Members                                []replication.Member
}

// NodeEndpoint locates a [NodeService].
type NodeEndpoint struct {
	Address   string
	ProcessID int
}

// Listen opens the node's mesh.
func (s *NodeService) Listen(settings NodeSettings, endpoint *NodeEndpoint) (err error) {
	endpoint.ProcessID = os.Getpid()
	s.mesh, endpoint.Address, err = openMesh(settings.ID, settings.ClusterID)
	return err
}

// Start starts the node.
func (s *NodeService) Start(settings NodeSettings, _ *subprocess.Empty) (err error) {
	s.shards = map[replication.ShardID]*registry.Registry{}
	s.node, err = replication.Open(replication.Config{Mesh: s.mesh, Directory: settings.Directory, Options: replication.Options{
		Members: settings.Members, Bootstrap: true, ShardCount: settings.ShardCount, Logger: slog.Default(),
		NewStateMachine: func(shard replication.ShardID) replication.StateMachine {
			s.shards[shard] = registry.New()
			return s.shards[shard]
		},
		OnLeadership: func(shard replication.ShardID, term uint64, isLeader bool) {
			if isLeader {
				s.mesh.Send(generatorID, leaderChannel, encodeFields(uint64(shard), term))
			}
		},
	}})
	if err != nil {
		return err
	}
	s.mesh.SetAddress(generatorID, settings.GeneratorAddress)
	s.mesh.Handle(epochChannel, s.requestReceived)
	s.node.Start()
	return nil
}

// GetStatus returns the node's status.
func (s *NodeService) GetStatus(_ subprocess.Empty, status *replication.Status) error {
	*status = s.node.GetStatus()
	return s.node.Err()
}

// requestReceived answers only after a commit. The generator repeats the request to the next leader.
func (s *NodeService) requestReceived(_ mesh.NodeID, request []byte) {
	shard, key, expected := replication.ShardID(decodeField(request, 0)), decodeField(request, 1), decodeField(request, 2)
	id := formatSessionID(int(key))
	if expected == 0 {
		for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
			register := &registry.RegisterInstance{Role: role, Instance: registrytest.NewInstance(uint64(role)), TokenRecent: true}
			s.proposeCommand(shard, (&registry.Command{SessionId: id, Register: register}).Encode(), nil)
		}
	}
	s.proposeCommand(shard, encodeAttempt(id, expected), func(_ any, err error) {
		if err == nil {
			epoch := s.shards[shard].GetSession(id).GetGrant().GetEpoch()
			s.mesh.Send(generatorID, epochChannel, encodeFields(uint64(shard), key, expected, epoch))
		}
	})
}

func (s *NodeService) proposeCommand(shard replication.ShardID, command []byte, done func(any, error)) {
	if err := s.node.Propose(shard, command, done); err != nil {
		log.Print(err)
	}
}

// encodeAttempt returns the BeginAttempt command that raises a session's epoch from expected.
func encodeAttempt(sessionID string, expected uint64) []byte {
	request := registrytest.NewAttempt(wire.Outcome_OPEN, wire.Step_WAIT, 0)
	if expected == 0 {
		request = registrytest.NewJoin()
	}
	request.Epoch = expected
	command := registry.Command{SessionId: sessionID, TimeMs: time.Now().UnixMilli(), Request: &registry.PeerRequest{
		Role: wire.Role_EXPERT, InstanceId: uint64(wire.Role_EXPERT), Request: request, Admitted: expected == 0,
	}}
	return command.Encode()
}
