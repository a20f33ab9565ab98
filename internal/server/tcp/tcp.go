// Package tcp dials, accepts and secures the connections of signaling nodes and relays.
package tcp

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// retryDelay prevents a busy loop while the process is out of file descriptors.
const retryDelay = 50 * time.Millisecond

// Serve calls handle on a new goroutine for each connection, and closes the
// connection when handle returns or ctx ends. Connections above maxConnections
// are closed at once. When ctx ends, Serve closes listener and waits for the handlers.
func Serve(ctx context.Context, listener net.Listener, maxConnections int, handle func(context.Context, net.Conn)) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var handlers errgroup.Group
	handlers.SetLimit(maxConnections)
	for {
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				_ = handlers.Wait() // Handlers return no error.
				return
			}
			time.Sleep(retryDelay)
			continue
		}
		started := handlers.TryGo(func() error {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(ctx, conn)
			return nil
		})
		if !started {
			conn.Close()
		}
	}
}
