package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	etcdMemberCount     = 3
	etcdConnectionCount = 8
)

// etcdCluster runs etcd with default settings. The version of a key is its epoch,
// and its value is the registry command for the same write.
type etcdCluster struct {
	processes []*exec.Cmd
	// clients are connected to the leader, which spares etcd the forwarding.
	clients []*clientv3.Client
}

func startEtcd(directory string) (*etcdCluster, error) {
	c := &etcdCluster{}
	urls, err := findFreeURLs(2 * etcdMemberCount)
	if err != nil {
		return c, err
	}
	clientURLs, peerURLs := urls[:etcdMemberCount], urls[etcdMemberCount:]
	var peers []string
	for index, url := range peerURLs {
		peers = append(peers, fmt.Sprintf("%d=%s", index, url))
	}
	for index := range etcdMemberCount {
		name := fmt.Sprint(index)
		process := exec.Command(*etcdPath, "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", clientURLs[index], "--advertise-client-urls", clientURLs[index],
			"--listen-peer-urls", peerURLs[index], "--initial-advertise-peer-urls", peerURLs[index],
			"--initial-cluster", strings.Join(peers, ","), "--log-level", "error")
		if err := process.Start(); err != nil {
			return c, err
		}
		c.processes = append(c.processes, process)
	}
	return c, c.connectToLeader(clientURLs)
}

func findFreeURLs(count int) ([]string, error) {
	var urls []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return urls, nil
}

func (c *etcdCluster) connectToLeader(urls []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for attempt := 0; len(c.clients) < etcdConnectionCount && ctx.Err() == nil; attempt++ {
		url := urls[attempt%len(urls)]
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		if status, err := client.Status(ctx, url); err == nil && status.Leader == status.Header.MemberId {
			c.clients = append(c.clients, client)
		} else {
			client.Close()
			time.Sleep(20 * time.Millisecond)
		}
	}
	return ctx.Err()
}

func (c *etcdCluster) advanceEpoch(key int, expected uint64, done func(uint64, error)) {
	go func() {
		id := formatSessionID(key)
		response, err := c.clients[key%len(c.clients)].Txn(context.Background()).
			If(clientv3.Compare(clientv3.Version(id), "=", int64(expected))).
			Then(clientv3.OpPut(id, string(encodeAttempt(id, expected)))).Commit()
		if err == nil && !response.Succeeded {
			err = errors.New("etcd rejected the expected version")
		}
		done(expected+1, err)
	}()
}

func (c *etcdCluster) listProcessIDs() (ids []int) {
	for _, process := range c.processes {
		ids = append(ids, process.Process.Pid)
	}
	return ids
}

func (c *etcdCluster) stopProcesses() {
	for _, client := range c.clients {
		client.Close()
	}
	for _, process := range c.processes {
		// The only possible errors are an earlier exit and the exit status of the kill.
		_, _ = process.Process.Kill(), process.Wait()
	}
}
