package tcp

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeResolver has one name, whose lookups take delay.
type fakeResolver struct {
	mutex sync.Mutex // protects delay and ip
	delay time.Duration
	ip    string
}

func (r *fakeResolver) setAnswer(delay time.Duration, ip string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delay, r.ip = delay, ip
}

func (r *fakeResolver) lookupHost(ctx context.Context, _ string) ([]string, error) {
	r.mutex.Lock()
	delay, ip := r.delay, r.ip
	r.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil, &net.DNSError{IsTimeout: true}
	case <-time.After(delay):
		return []string{ip}, nil
	}
}

func TestRedialsConnectWhileLookupsOutlastTheDialTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialTimeout, lookupDelay = 500 * time.Millisecond, 5 * time.Second
		resolver, connectedIP := new(fakeResolver), ""
		d := newDialer(func(ctx context.Context, address string) (_ net.Conn, err error) {
			answer := make([]string, 1)
			if answer[0], _, _ = net.SplitHostPort(address); net.ParseIP(answer[0]) == nil {
				answer, err = resolver.lookupHost(ctx, answer[0])
			}
			if err == nil {
				connectedIP = answer[0]
			}
			return nil, err
		}, resolver.lookupHost)
		redialFor := func(duration time.Duration) string {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
				if _, err := d.dial(ctx, "signaling.test:7401"); err != nil {
					connectedIP = ""
				}
				cancel()
			}
			return connectedIP
		}

		resolver.setAnswer(lookupDelay, "10.0.0.1")
		require.Equal(t, "10.0.0.1", redialFor(lookupDelay+3*dialTimeout))
		resolver.setAnswer(lookupDelay, "10.0.0.2")
		require.Equal(t, "10.0.0.2", redialFor(2*lookupDelay+dialTimeout), "the name has moved")
		resolver.setAnswer(time.Hour, "10.0.0.2")
		require.Equal(t, "10.0.0.2", redialFor(2*lookupTimeout), "no name server answers")
		resolver.setAnswer(time.Millisecond, "10.0.0.2")
		redialFor(lookupTimeout + dialTimeout)
		resolver.setAnswer(time.Millisecond, "10.0.0.3")
		require.Equal(t, "10.0.0.3", redialFor(time.Millisecond), "a fast resolver is asked for each dial")
	})
}
