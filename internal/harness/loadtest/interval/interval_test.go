package interval

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertBitmap(bitmap uint32) Set[uint32] {
	var ranges []Range[uint32]
	for bit := range uint32(32) {
		if bitmap>>bit&1 == 1 {
			ranges = append(ranges, Range[uint32]{bit, bit + 1})
		}
	}
	return Merge(ranges)
}

func TestOperationsMatchBitmaps(t *testing.T) {
	require.Equal(t, Set[uint32]{{0, 2}, {3, 6}}, convertBitmap(0b111011))
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		a, b, start, end := random.Uint32(), random.Uint32(), random.Uint32N(32), random.Uint32N(32)
		set, other := convertBitmap(a), convertBitmap(b)
		require.Equal(t, convertBitmap(a|b), set.Union(other))
		require.Equal(t, convertBitmap(a&b), set.Intersect(other))
		require.Equal(t, convertBitmap(a&^b), set.Subtract(other))
		require.Equal(t, convertBitmap(a&(1<<end-1)&^(1<<start-1)), set.Clip(start, end))
		require.Equal(t, a>>start&1 == 1, set.Contains(start))
		require.EqualValues(t, bits.OnesCount32(a), set.SumLengths())
		for range start {
			a &= a - 1
		}
		require.Equal(t, convertBitmap(a), set.DropFirst(start))
	}
}
