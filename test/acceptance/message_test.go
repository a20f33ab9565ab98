package acceptance

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// messageSource sends numbered reliable messages, each followed by a latest value with the same number.
type messageSource struct {
	sentCount int
	stop      func()
}

func (p *peer) startMessages() *messageSource {
	ctx, cancel := context.WithCancel(p.call.t.Context())
	var sender sync.WaitGroup
	source := &messageSource{stop: func() {
		cancel()
		sender.Wait()
	}}
	p.call.t.Cleanup(source.stop)
	session := p.Session
	sender.Go(func() {
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			payload := fmt.Append(nil, source.sentCount, time.Since(p.call.startedAt).Nanoseconds())
			assert.NoError(p.call.t, session.SendMessage(client.Message{Topic: "chat", Payload: payload}))
			assert.NoError(
				p.call.t, session.SendMessage(client.Message{Topic: "pointer", Payload: payload, LatestValue: true}),
			)
			source.sentCount++
		}
	})
	return source
}

// listMessages returns the number and the delay of each message of topic that receiver has got.
func (c *call) listMessages(receiver *instance, topic string) (numbers []int, delays []time.Duration) {
	for _, received := range receiver.received.listEntries(time.Time{}) {
		if received.value.Topic == topic {
			var number int
			var sentAt time.Duration
			_, err := fmt.Sscan(string(received.value.Payload), &number, &sentAt)
			require.NoError(c.t, err)
			numbers, delays = append(numbers, number), append(delays, received.at.Sub(c.startedAt)-sentAt)
		}
	}
	return numbers, delays
}

// requireDelivery stops source, and checks that receiver has every later message than its first, which it returns.
func (c *call) requireDelivery(source *messageSource, receiver *instance) (firstNumber int) {
	c.t.Helper()
	source.stop()
	var numbers []int
	for _, topic := range []string{"pointer", "chat"} {
		waitUntil(c.t, "the last message arrives", func() bool {
			numbers, _ = c.listMessages(receiver, topic)
			return slices.Contains(numbers, source.sentCount-1)
		})
		require.IsIncreasing(c.t, numbers, topic)
	}
	require.Len(c.t, numbers, source.sentCount-numbers[0])
	return numbers[0]
}

func TestMessagesArriveOnceThroughEveryStep(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{tuning: client.Tuning{DisableStandby: true}})
	fromField, fromExpert := c.field.startMessages(), c.expert.startMessages()
	epoch := c.getEpoch()
	// Without video the ladder climbs to its end. Every third message is lost too.
	for _, p := range c.listPeers() {
		var messageCount atomic.Int32
		p.arrivalFilter.setRule(
			func(a arrival) bool { return a.hasVideo() || a.hasMessage() && messageCount.Add(1)%3 == 0 },
		)
	}
	var steps []wire.Step
	waitUntil(t, "the peers rejoin", func() bool {
		steps = nil
		for _, attempt := range c.listAttemptsAfter(epoch) {
			steps = append(steps, attempt.Step)
		}
		return slices.Contains(steps, wire.Step_REJOIN)
	})
	require.Equal(t, ladderSteps, steps)
	for _, p := range c.listPeers() {
		p.arrivalFilter.clearRule()
	}
	c.waitForStatus(client.Healthy)
	require.Zero(t, c.requireDelivery(fromField, c.expert.instance))
	require.Zero(t, c.requireDelivery(fromExpert, c.field.instance))
}

func TestRestartedPeerMissesNoMessage(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	zoom := client.Message{Topic: "zoom", Payload: []byte("2"), LatestValue: true}
	require.NoError(t, c.expert.SendMessage(zoom))
	fromExpert, fromPrevious, previous := c.expert.startMessages(), c.field.startMessages(), c.field.instance
	c.waitForFrames(15)
	c.requireDelivery(fromPrevious, c.expert.instance)
	c.field.restart()
	greeting := client.Message{Topic: "greeting", Payload: bytes.Repeat([]byte("x"), wire.MaxMessageSize)}
	require.NoError(t, c.field.SendMessage(greeting))
	c.waitForStatus(client.Healthy)

	beforeCrash, _ := c.listMessages(previous, "chat")
	firstNumber := c.requireDelivery(fromExpert, c.field.instance)
	require.Positive(t, firstNumber, "acknowledged messages were sent again")
	require.LessOrEqual(t, firstNumber, len(beforeCrash), "a message reached neither instance")
	require.Contains(t, c.field.received.listAll(), zoom)
	waitUntil(t, "the greeting arrives", func() bool { return c.expert.received.getLast().Topic == greeting.Topic })
	require.Equal(t, greeting, c.expert.received.getLast())
}

func TestReceiverThatCrashesInASlowCallbackLosesNoMessage(t *testing.T) {
	t.Parallel()
	const sentCount, consumedCount = 155, 92
	released, release := context.WithCancel(t.Context())
	defer release()
	var callCount atomic.Int32
	c := startCall(t, callOptions{prepareInstance: func(i *instance, config *client.Config) {
		config.Events.MessageReceived = func(message client.Message) {
			if callCount.Add(1) == consumedCount+1 {
				<-released.Done()
			}
			i.received.record(message)
		}
	}})
	for number := range sentCount {
		require.NoError(t, c.field.SendMessage(client.Message{Topic: "chat", Payload: fmt.Append(nil, number, 0)}))
	}
	waitUntil(t, "the callback blocks", func() bool { return callCount.Load() > consumedCount })
	c.waitForFrames(5)
	time.AfterFunc(time.Second, release)
	c.expert.restart()
	var numbers []int
	waitUntil(t, "the last message arrives", func() bool {
		numbers, _ = c.listMessages(c.expert.instance, "chat")
		return slices.Contains(numbers, sentCount-1)
	})
	require.LessOrEqual(t, numbers[0], consumedCount, "a message reached neither instance")
	require.Len(t, numbers, sentCount-numbers[0])
}

func TestSlowMessageCallbackHoldsBackSender(t *testing.T) {
	t.Parallel()
	released, release := context.WithCancel(t.Context())
	defer release()
	c := startCall(t, callOptions{prepareInstance: func(i *instance, config *client.Config) {
		config.Events.MessageReceived = func(message client.Message) {
			<-released.Done()
			i.received.record(message)
		}
	}})
	sentCount, acceptedAt := 0, time.Now()
	waitUntil(t, "the send buffer stays full", func() bool {
		for c.field.SendMessage(client.Message{Topic: strconv.Itoa(sentCount)}) == nil {
			sentCount, acceptedAt = sentCount+1, time.Now()
		}
		return time.Since(acceptedAt) > 2*time.Second
	})
	require.ErrorIs(t, c.field.SendMessage(client.Message{}), client.ErrMessageBufferFull)
	release()
	waitUntil(t, "every message arrives", func() bool { return len(c.expert.received.listAll()) == sentCount })
	for index, message := range c.expert.received.listAll() {
		require.Equal(t, strconv.Itoa(index), message.Topic)
	}
}

// BenchmarkMessageDelay reports the delay of messages above the one-way delay, beside video and a file.
func BenchmarkMessageDelay(b *testing.B) {
	const duration, expertRoundTripMs = 20 * time.Second, 10
	for _, link := range []struct{ kbps, roundTripMs float64 }{{3000, 50}, {800, 50}, {3000, 600}} {
		b.Run(fmt.Sprintf("%.0fkbps_%.0fms", link.kbps, link.roundTripMs), func(b *testing.B) {
			c := startCall(b, callOptions{prepareInstance: func(i *instance, config *client.Config) {
				config.Video = client.VideoConfig{}
				if i.side == scenario.Field {
					i.host.ChangeLinks(func(state *scenario.LinkState) {
						state.Capacity[scenario.Up].Kbps = link.kbps
						state.RTT = time.Duration(link.roundTripMs) * time.Millisecond
					})
				}
			}})
			c.field.sendFile("report.bin", endlessFileSize).waitForSave()
			sources := map[*peer]*messageSource{c.expert: c.field.startMessages(), c.field: c.expert.startMessages()}
			c.waitForDuration(time.Now(), duration)
			for receiver, source := range sources {
				c.requireDelivery(source, receiver.instance)
				for _, topic := range []string{"chat", "pointer"} {
					_, delays := c.listMessages(receiver.instance, topic)
					slices.Sort(delays)
					excessMs := delays[len(delays)*95/100].Seconds()*1000 - (link.roundTripMs+expertRoundTripMs)/2
					b.ReportMetric(excessMs, fmt.Sprintf("p95-ms/%s-to-%s", topic, receiver.side))
				}
			}
		})
	}
}
