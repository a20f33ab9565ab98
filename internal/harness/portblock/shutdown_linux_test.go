package portblock

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The child keeps its copy of the descriptor, as every child does between its fork and its exec.
func TestPortThatAChildHoldsIsFreeOnlyAfterItsRelease(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		listeners, err := Singles.Lock(netip.MustParseAddr("127.0.0.1"))
		require.NoError(t, err)
		t.Cleanup(func() { CloseAll(listeners) })
		file, err := listeners[1].(*net.TCPListener).File()
		require.NoError(t, err)
		child := exec.CommandContext(t.Context(), "sleep", "600")
		child.ExtraFiles = []*os.File{file}
		require.NoError(t, child.Start())
		t.Cleanup(func() { _ = child.Wait() }) // The end of the test kills it.
		require.NoError(t, file.Close())

		if isReleased {
			ReleasePorts(listeners[1])
		} else {
			CloseAll(listeners[1:])
		}
		reopened, err := net.Listen("tcp", listeners[1].Addr().String())
		if isReleased {
			require.NoError(t, err)
			require.NoError(t, reopened.Close())
		} else {
			require.ErrorIs(t, err, syscall.EADDRINUSE)
		}
	}
}
