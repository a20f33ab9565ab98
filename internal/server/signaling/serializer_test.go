package signaling

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRepliesOvertakeWaitingSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls serializer
		var order []string
		sockets, replies, release := make(callSemaphore, 3), make(callSemaphore, 100), make(chan struct{})
		go calls.post(sockets, func() { <-release })
		synctest.Wait()
		for range 1000 {
			go calls.post(sockets, func() { order = append(order, "socket") })
		}
		synctest.Wait()
		for range 100 {
			calls.post(replies, func() { order = append(order, "reply") })
		}
		close(release)
		synctest.Wait()
		require.Len(t, order, 1100)
		require.Equal(t, slices.Repeat([]string{"reply"}, 100), order[2:102])
	})
}
