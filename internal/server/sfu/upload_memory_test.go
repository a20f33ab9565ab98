package sfu

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
)

func TestLegsWithUploadsShareOneTotalWindow(t *testing.T) {
	var memory uploadMemory
	legs := make([]leg, 1000)
	for _, test := range []struct{ legCount, expectedSize int }{{1, transfer.MaxWindowSize}, {128, 4 << 20}, {1000, minWindowSize}, {64, 8 << 20}} {
		for index := range legs {
			memory.setCounted(&legs[index], index < test.legCount)
		}
		require.Equal(t, test.expectedSize, memory.getWindowSize(), "window of each of %d legs", test.legCount)
	}
}
