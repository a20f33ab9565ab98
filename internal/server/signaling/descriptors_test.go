package signaling

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersLeaveDescriptorsForTheLog(t *testing.T) {
	for descriptorLimit, expected := range map[int][2]int{1024: {704, 768}, 20_000: {18_700, 18_976}, 1 << 20: {18_700, 1<<20 - 1024}} {
		config := Config{Logger: slog.New(slog.DiscardHandler)}
		maxConnectionCount := config.fitDescriptorLimit(descriptorLimit)
		require.Equal(t, expected, [2]int{config.MaxSocketCount, maxConnectionCount})
	}
}
