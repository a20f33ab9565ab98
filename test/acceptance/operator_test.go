package acceptance

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

const streamedFileSize = 3 * wire.ChunkSize

// fileStream is a session that always has one small file in transfer, so its shard is always being written.
type fileStream struct {
	files  *commandSession
	sender *client.Session
	// finished receives the terminal report of each transfer.
	finished       chan client.Progress
	completedCount atomic.Int64
}

func (c *operatorCluster) openFileStream() *fileStream {
	s := &fileStream{files: newCommandSession(c.t, nil), finished: make(chan client.Progress, 16)}
	created := runJSONCommand[api.CreatedSession](c, "sessions", "create", s.files.id)
	connectPeer := func(token api.Token, directory string, events client.Events) *client.Session {
		session, err := client.Connect(c.t.Context(), client.Config{
			URLs: created.URLs, Token: client.StaticToken(token.Token), Store: client.NewDirectoryStore(directory),
			Video: client.VideoConfig{Disabled: true}, Events: events,
		})
		require.NoError(c.t, err)
		c.t.Cleanup(func() { session.Close() })
		return session
	}
	connectPeer(runJSONCommand[api.Token](c, "token", s.files.id, "expert"), s.files.outputDirectory, client.Events{})
	s.sender = connectPeer(
		created.FieldToken,
		s.files.stateDirectory,
		client.Events{TransferProgressed: func(progress client.Progress) {
			if progress.State.IsTerminal() {
				s.finished <- progress
			}
		}},
	)
	return s
}

func (s *fileStream) sendNextFile() error {
	name := fmt.Sprint("file-", s.completedCount.Load())
	if _, err := s.sender.SendFile(s.files.writeSource(name, streamedFileSize)); err != nil {
		return err
	}
	select {
	case progress := <-s.finished:
		if progress.State != client.TransferCompleted {
			return fmt.Errorf("session %s: %s ended as %v", s.files.id, name, progress.State)
		}
		s.completedCount.Add(1)
		return nil
	case <-time.After(waitTimeout):
		return fmt.Errorf("session %s: %s did not finish within %v", s.files.id, name, waitTimeout)
	}
}

// writeLoad sends files and creates sessions until it is stopped.
type writeLoad struct {
	streams      []*fileStream
	createdCount int
	writers      errgroup.Group
	cancel       context.CancelFunc
}

func (c *operatorCluster) startWriteLoad() *writeLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	load := &writeLoad{cancel: cancel}
	startWriter := func(write func() error) {
		load.writers.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(pollInterval) {
				err = write()
			}
			return err
		})
	}
	for range 4 {
		stream := c.openFileStream()
		load.streams = append(load.streams, stream)
		startWriter(stream.sendNextFile)
	}
	apiClient := c.newClient()
	startWriter(func() error {
		load.createdCount++
		_, err := apiClient.CreateSession(c.t.Context(), fmt.Sprint("idle-", load.createdCount), time.Hour)
		return err
	})
	c.t.Cleanup(func() { require.NoError(c.t, load.writers.Wait()) })
	return load
}

func (l *writeLoad) waitForProgress(t *testing.T) {
	for _, stream := range l.streams {
		previous := stream.completedCount.Load()
		waitUntil(t, "another file completes", func() bool { return stream.completedCount.Load() > previous })
	}
}

// requireBalanced checks that exactly the expected nodes share the replicas and the leaders.
func requireBalanced(t *testing.T, cluster api.Cluster, expectedIDs ...uint64) {
	t.Helper()
	var ids []uint64
	shardsPerNode := float64(operatorShardCount) / float64(len(expectedIDs))
	for _, node := range cluster.Nodes {
		ids = append(ids, node.ID)
		require.InDelta(t, 5*shardsPerNode, node.ReplicaCount, 1, "replicas: %+v", cluster)
		require.InDelta(t, shardsPerNode, node.LeaderCount, 1, "leaders: %+v", cluster)
	}
	require.Equal(t, expectedIDs, ids)
}

func TestOperatorChangesNodesWhileSessionsWrite(t *testing.T) {
	t.Parallel()
	c := startOperatorCluster(t)
	load := c.startWriteLoad()
	changeCluster := func(args ...string) api.Cluster {
		load.waitForProgress(t)
		defer func(start time.Time) { t.Logf("cluster %v took %v", args, time.Since(start)) }(time.Now())
		return runJSONCommand[api.Cluster](c, append([]string{"cluster"}, args...)...)
	}

	c.startNode(6, c.slots[5])
	requireBalanced(t, changeCluster("add", "6", c.slots[5].mesh), 1, 2, 3, 4, 5, 6)

	c.processes[2].kill()
	c.startNode(7, c.slots[6])
	requireBalanced(t, changeCluster("replace", "2", "7", c.slots[6].mesh), 1, 3, 4, 5, 6, 7)

	requireBalanced(t, changeCluster("remove", "3"), 1, 4, 5, 6, 7)
	c.processes[3].kill()

	c.processes[4].kill()
	c.startNode(4, c.slots[7])
	requireBalanced(
		t,
		c.waitForCluster("the empty node 4 has taken over at its new address", func(cluster api.Cluster) bool {
			return cluster.Nodes[1].Address == c.slots[7].mesh && cluster.Balanced
		}),
		1,
		4,
		5,
		6,
		7,
	)

	drained := changeCluster("drain", "relay-1").Relays[0]
	require.Equal(t, []any{api.RelayDraining, 0}, []any{drained.State, drained.StandbyPathCount})
	require.Equal(t, api.RelayUp, changeCluster("drain", "--cancel", "relay-1").Relays[0].State)

	load.cancel()
	require.NoError(t, load.writers.Wait())
	require.Len(
		t, runJSONCommand[api.SessionPage](c, "sessions", "list", "--status", "connecting").Sessions, load.createdCount,
	)
	for _, stream := range load.streams {
		fileCount := int(stream.completedCount.Load())
		for index := range fileCount {
			stream.files.requireReceived(fmt.Sprint("file-", index), streamedFileSize)
		}
		require.Len(
			t, runJSONCommand[api.TransferList](c, "sessions", "transfers", stream.files.id).Transfers, fileCount,
		)
	}
	checkSessionCommands(c, load.streams[0])
	checkRefusedCommands(c)
}

func checkSessionCommands(c *operatorCluster, stream *fileStream) {
	id := stream.files.id
	c.startCommand("sessions", "inspect", id).requireExit(0, "file-0")
	c.startCommand("sessions", "attempts", id).requireExit(0, "new_instance")
	c.startCommand("sessions", "end", id).requireExit(0, "operator_ended")
	waitUntil(
		c.t, "the peer learns of the end",
		func() bool { return stream.sender.GetStatus().Reason == client.ReasonOperatorEnded },
	)
	c.startCommand("sessions", "list", "--status", "ended").requireExit(0, id)
	c.startCommand("sessions", "create", id).requireExit(1, "has ended")
	// The first URL is that of the killed node 2.
	c.startCommand(
		"cluster", "status", "--admin-url", "http://"+c.slots[1].admin+",http://"+c.slots[5].admin,
	).requireExit(
		0,
		c.slots[7].mesh,
	)
}

func checkRefusedCommands(c *operatorCluster) {
	c.startCommand("sessions", "lsit").requireExit(2, "unknown command")
	c.startCommand("sessions", "inspect", "a/b").requireExit(2, "invalid session ID")
	c.startCommand("token", "a", "viewer").requireExit(2, "invalid role")
	c.startCommand("cluster", "status", "--api-key", "wrong").requireExit(1, "valid API key")
	c.startCommand("cluster", "status", "--admin-url", c.slots[0].admin).requireExit(2, "expected http://")
	c.startCommand("cluster", "status", "--admin-url", "http://"+c.slots[0].client).requireExit(
		1, "expected the admin listener",
	)
	c.startCommand("cluster", "remove", "9").requireExit(1, "not a member")
	c.startCommand("cluster", "add", "5", c.slots[1].mesh).requireExit(1, "is in use")
}
