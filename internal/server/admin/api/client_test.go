package api

import (
	"context"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialOutlastsASilentNameServerButNotASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialSlowly := func(timeoutError error) error {
			_, err := limitDialTime(func(ctx context.Context, _, _ string) (net.Conn, error) {
				select {
				case <-ctx.Done():
					return nil, &net.OpError{Op: "dial", Err: timeoutError}
				case <-time.After(5 * time.Second):
					return nil, nil
				}
			})(t.Context(), "tcp", "signaling.test:7403")
			return err
		}
		require.NoError(t, dialSlowly(&net.DNSError{IsTimeout: true}))
		startedAt := time.Now()
		require.Error(t, dialSlowly(os.ErrDeadlineExceeded))
		require.Equal(t, dialTimeout, time.Since(startedAt))
	})
}

type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestMemberChangeThatTimesOutSaysThatItContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{URLs: []string{"http://signaling.test"}, HTTPClient: &http.Client{Transport: silentTransport{}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.changeMember(ctx, http.MethodDelete, "3", nil)
		require.ErrorContains(t, err, "continues if it has begun")
	})
}
