package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestCloseLeavesWaitingMessagesToTheNextInstance(t *testing.T) {
	t.Parallel()
	const messageCount = 20
	sessionID := newSessionID()
	sender := mustConnect(newFileConfig(sessionID, token.RoleExpert))
	defer sender.Close()
	for number := range byte(messageCount) {
		require.NoError(t, sender.SendMessage(client.Message{Payload: []byte{number}}))
	}

	config := newFileConfig(sessionID, token.RoleField)
	var consumedCount, nextCount atomic.Int64
	ended := make(chan struct{})
	config.Events.MessageReceived = func(client.Message) {
		consumedCount.Add(1)
		<-ended
	}
	first := mustConnect(config)
	require.Eventually(t, func() bool {
		return consumedCount.Load() > 0 && first.GetStatus().Status == client.Healthy
	}, time.Minute, time.Millisecond)
	go first.Close()
	require.Eventually(t, func() bool { return first.GetStatus().Status == client.Ended }, time.Minute, time.Millisecond)
	close(ended)
	<-first.Done()
	require.EqualValues(t, 1, consumedCount.Load(), "callbacks after Close")

	config.Events.MessageReceived = func(client.Message) { nextCount.Add(1) }
	defer mustConnect(config).Close()
	require.Eventually(t, func() bool { return nextCount.Load() == messageCount }, time.Minute, time.Millisecond)
}
