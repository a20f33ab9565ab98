package gateway

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	// maxClientSocketCount leaves room for the silent sockets that address changes leave behind.
	maxClientSocketCount = 8
	// clientHelloRate, per second, and clientHelloBurst are three times the rate at which a peer dials.
	clientHelloRate, clientHelloBurst = 5, 20
	// clientRetention keeps a client without sockets until its limiters are full again.
	clientRetention = clientHelloBurst / clientHelloRate * time.Second
)

// clientKey is what a token authorizes. All tokens of one role in one session share their limits.
type clientKey struct {
	sessionID string
	role      token.Role
}

// client holds the limits that keep one token from using up those of the node.
type client struct {
	key              clientKey
	hellos, messages *rate.Limiter
	// sockets are open, the oldest first.
	sockets []*Socket
	// reservedUntil is when the capacity that a lost socket has reserved is free again.
	reservedUntil time.Time
	// complainedAt is when a late report of any socket was last counted against the node.
	complainedAt time.Time
	timer        timerheap.Timer[*client]
}

// loadClient returns the client of key, which expires unless it gets a socket.
func (g *Gateway) loadClient(key clientKey, now time.Time) *client {
	c := g.clients[key]
	if c == nil {
		c = &client{
			key: key, hellos: rate.NewLimiter(clientHelloRate, clientHelloBurst),
			messages: rate.NewLimiter(messageRate, messageBurst),
		}
		c.timer.Item, g.clients[key] = c, c
		g.clientTimers.Schedule(&c.timer, now.Add(clientRetention))
	}
	return c
}

// evictExcessSocket closes the oldest socket at the limit, because a peer uses only its newest.
func (c *client) evictExcessSocket() {
	if len(c.sockets) == maxClientSocketCount {
		cause := fmt.Sprintf("the token is at its limit of %d sockets", maxClientSocketCount)
		c.sockets[0].refuseService(overloadRetryAfter, cause)
	}
}

func (g *Gateway) addClientSocket(c *client, s *Socket) {
	s.client, c.sockets = c, append(c.sockets, s)
	g.clientTimers.Cancel(&c.timer)
}

func (g *Gateway) removeClientSocket(s *Socket, now time.Time) {
	c := s.client
	if c.sockets = slices.DeleteFunc(c.sockets, func(other *Socket) bool { return other == s }); len(c.sockets) == 0 {
		g.clientTimers.Schedule(&c.timer, now.Add(clientRetention))
	}
}

func (g *Gateway) expireClients(now time.Time) {
	for _, c := range g.clientTimers.PopDue(now) {
		delete(g.clients, c.key)
	}
}
