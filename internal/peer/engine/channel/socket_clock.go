package channel

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// minClockJump is the correction of the socket's clock that repeats the report, because the node has taken it for old.
const minClockJump = time.Second

// getSocketClockMs returns wire.ClientMessage.SocketClockMs. It starts one round trip ahead, so
// that the usual transit of a long route does not shorten a lease.
func (c *Channel) getSocketClockMs(now time.Duration) int64 {
	return max((now + c.socket.clockOffset).Milliseconds(), 1)
}

// correctSocketClock relies on the node having read its clock between the ping and now. A slow pong
// therefore changes nothing, whereas one after a suspension of this peer does.
func (c *Channel) correctSocketClock(now time.Duration, message *wire.ServerMessage) {
	if message.SocketClockMs <= 0 {
		return
	}
	s, reading := &c.socket, time.Duration(message.SocketClockMs)*time.Millisecond
	offset := min(max(s.clockOffset, reading-now), reading-s.pingSentAt)
	if offset-s.clockOffset >= minClockJump {
		c.nextReportAt = 0
	}
	s.clockOffset = offset
}
