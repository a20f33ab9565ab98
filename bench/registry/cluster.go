package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication"
)

const (
	nodeCount = 5
	// startTimeout bounds the start of a cluster or a node.
	startTimeout = time.Minute
	// statusDelay lets an election in progress appear in the status of the nodes.
	statusDelay = 200 * time.Millisecond
)

// registryCluster runs the registry nodes and routes requests to shard leaders.
type registryCluster struct {
	directory  string
	mesh       *mesh.Mesh
	address    string
	members    [nodeCount]replication.Member
	processes  [nodeCount]*subprocess.Process
	processIDs [nodeCount]int
	routes     []shardRoute
}

type shardRoute struct {
	mutex   sync.Mutex // protects the fields below
	leader  mesh.NodeID
	term    uint64
	pending map[requestID]func(uint64, error)
}

type requestID struct{ key, expected uint64 }

func startRegistry(directory string) (c *registryCluster, err error) {
	c = &registryCluster{directory: directory, routes: make([]shardRoute, *shardCount)}
	for shard := range c.routes {
		c.routes[shard].pending = map[requestID]func(uint64, error){}
	}
	if c.mesh, c.address, err = openMesh(generatorID, directory); err != nil {
		return c, err
	}
	c.mesh.Handle(epochChannel, c.replyReceived)
	c.mesh.Handle(leaderChannel, c.leaderAnnounced)
	return c, c.startNodes(0, 1, 2, 3, 4)
}

func (c *registryCluster) getSettings(index int) NodeSettings {
	return NodeSettings{
		ID: mesh.NodeID(index + 1), ClusterID: c.directory, Directory: filepath.Join(c.directory, fmt.Sprint("node-", index)),
		GeneratorAddress: c.address, ShardCount: *shardCount, Members: c.members[:],
	}
}

// startNodes starts the nodes with the given indexes and waits until leaders are balanced.
func (c *registryCluster) startNodes(indexes ...int) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for _, index := range indexes {
		settings := c.getSettings(index)
		if c.processes[index], err = nodeProgram.Start(fmt.Sprint(settings.ID), settings.Directory+".log"); err != nil {
			return err
		}
		endpoint, err := subprocess.Call[NodeEndpoint](ctx, c.processes[index].Client, "Listen", settings)
		if err != nil {
			return err
		}
		c.members[index], c.processIDs[index] = replication.Member{ID: settings.ID, Address: endpoint.Address}, endpoint.ProcessID
		c.mesh.SetAddress(settings.ID, endpoint.Address)
	}
	for _, index := range indexes {
		if _, err := subprocess.Call[subprocess.Empty](ctx, c.processes[index].Client, "Start", c.getSettings(index)); err != nil {
			return err
		}
	}
	return c.waitUntilBalanced(ctx)
}

func (c *registryCluster) waitUntilBalanced(ctx context.Context) (err error) {
	for _, process := range c.processes {
		for status := (replication.Status{}); !status.Ready || !status.Balanced; time.Sleep(20 * time.Millisecond) {
			if status, err = subprocess.Call[replication.Status](ctx, process.Client, "GetStatus", subprocess.Empty{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// pauseNode stops the process of the node at index for duration, and waits until leaders are balanced.
func (c *registryCluster) pauseNode(index int, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	pauseErr := c.processes[index].SetPaused(true)
	time.Sleep(duration)
	resumeErr := c.processes[index].SetPaused(false)
	time.Sleep(statusDelay)
	return errors.Join(pauseErr, resumeErr, c.waitUntilBalanced(ctx))
}

func (c *registryCluster) countLeadershipGains() (count uint64, err error) {
	for _, process := range c.processes {
		status, callErr := subprocess.Call[replication.Status](context.Background(), process.Client, "GetStatus", subprocess.Empty{})
		count, err = count+status.LeadershipGains, errors.Join(err, callErr)
	}
	return count, err
}

func getShard(key int) int { return key % *shardCount }

func (c *registryCluster) advanceEpoch(key int, expected uint64, done func(uint64, error)) {
	shard := getShard(key)
	route := &c.routes[shard]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	route.pending[requestID{uint64(key), expected}] = done
	c.mesh.Send(route.leader, epochChannel, encodeFields(uint64(shard), uint64(key), expected))
}

func (c *registryCluster) replyReceived(_ mesh.NodeID, reply []byte) {
	route, id := &c.routes[decodeField(reply, 0)], requestID{decodeField(reply, 1), decodeField(reply, 2)}
	route.mutex.Lock()
	done := route.pending[id]
	delete(route.pending, id)
	route.mutex.Unlock()
	if done != nil {
		done(decodeField(reply, 3), nil)
	}
}

func (c *registryCluster) leaderAnnounced(leader mesh.NodeID, message []byte) {
	shard, term := decodeField(message, 0), decodeField(message, 1)
	route := &c.routes[shard]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	if term < route.term {
		return
	}
	route.leader, route.term = leader, term
	for id := range route.pending {
		c.mesh.Send(leader, epochChannel, encodeFields(shard, id.key, id.expected))
	}
}

func (c *registryCluster) getLeader(shard int) mesh.NodeID {
	route := &c.routes[shard]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	return route.leader
}

func (c *registryCluster) listProcessIDs() []int { return c.processIDs[:] }

func (c *registryCluster) stopProcesses() {
	for _, process := range c.processes {
		if process != nil {
			process.Kill()
		}
	}
	if c.mesh != nil {
		c.mesh.Close()
	}
}
