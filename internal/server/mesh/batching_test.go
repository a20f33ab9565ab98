package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchedChannelsShareOneConnection(t *testing.T) {
	const otherChannel = testChannel + 1
	sender, receiver := startPair(t, func(config *Config) {
		config.BatchedChannels = []Channel{testChannel, otherChannel}
	})
	otherPayloads := make(chan string, 2)
	receiver.Handle(otherChannel, func(_ NodeID, payload []byte) { otherPayloads <- string(payload) })
	sender.ShareConnections()
	for _, payload := range []string{"first", ""} {
		require.True(t, sender.Send(2, otherChannel, []byte("other "+payload)))
		require.True(t, sender.Send(2, testChannel, []byte(payload)))
		require.Equal(t, message{1, []byte(payload)}, <-receiver.received)
		require.Equal(t, "other "+payload, <-otherPayloads)
	}
	require.EqualValues(t, 1, sender.Stats().OpenedConnections)
}

func TestScheduleDelaysOnlyBatchedChannels(t *testing.T) {
	const urgentChannel, interval = testChannel + 1, 200 * time.Millisecond
	sender, receiver := startPair(t, func(config *Config) { config.BatchedChannels = []Channel{testChannel} })
	receiver.Handle(urgentChannel, func(NodeID, []byte) { receiver.received <- message{} })
	exchangeMessage := func(channel Channel) {
		require.True(t, sender.Send(2, channel, nil))
		<-receiver.received
	}
	sender.SetSchedule(Schedule{Interval: interval})
	start := time.Now()
	for range 4 {
		exchangeMessage(testChannel)
	}
	require.GreaterOrEqual(t, time.Since(start), 2*interval-time.Millisecond)

	sender.SetSchedule(Schedule{Interval: 24 * time.Hour})
	for range 4 {
		exchangeMessage(urgentChannel)
	}
}
