package wire_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func generateRanges(random *rand.Rand) (ranges wire.Ranges, bitmap uint64) {
	for range random.IntN(8) {
		start := random.Uint32N(54)
		length := random.Uint32N(10)
		ranges, bitmap = ranges.Add(start, start+length), bitmap|(1<<length-1)<<start
	}
	return ranges, bitmap
}

func requireSameSet(t *testing.T, expected uint64, ranges wire.Ranges) {
	t.Helper()
	for index := range uint32(64) {
		require.Equal(t, expected>>index&1 == 1, ranges.Contains(index), "index %d", index)
	}
	require.EqualValues(t, bits.OnesCount64(expected), ranges.CountChunks())
	require.Len(t, ranges, bits.OnesCount64(expected&^(expected<<1)), "ranges must be merged")
}

func TestRangesMatchBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		first, firstBitmap := generateRanges(random)
		second, secondBitmap := generateRanges(random)
		requireSameSet(t, firstBitmap|secondBitmap, first.Union(second))
		requireSameSet(t, firstBitmap&^secondBitmap, first.Subtract(second))
		requireSameSet(t, firstBitmap, first)
	}
}

func TestCountBytesShortensLastChunk(t *testing.T) {
	file := &wire.FileInfo{Size: 25, ChunkSize: 10}
	require.EqualValues(t, 15, wire.Ranges{}.Add(0, 1).Add(2, 3).CountBytes(file))
}
