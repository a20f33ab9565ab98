package nodewire_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func TestNonceAdmitsOneCallBeforeTheCallersTimeout(t *testing.T) {
	var table nodewire.GuardTable
	guard, random := &nodewire.CallGuard{OperationId: 1, TimeoutMs: 5000}, rand.NewChaCha8([32]byte{})
	// sendCall presents the latest nonce at the given second.
	sendCall := func(second int64) bool {
		isAdmitted, nonce := table.AdmitCall(guard, time.Unix(second, 0), random)
		if nonce != 0 {
			guard.Nonce = nonce
		}
		return isAdmitted
	}
	require.False(t, sendCall(0), "without a nonce")
	require.False(t, sendCall(6), "after the timeout")
	require.True(t, sendCall(7))
	require.False(t, sendCall(7), "during the execution")
	table.FinishCall(guard)
	require.False(t, sendCall(7), "after the execution")
	require.True(t, sendCall(7), "a caller whose result was lost")
}
