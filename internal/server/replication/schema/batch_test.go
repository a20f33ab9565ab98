package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSplitBatchMatchesGeneratedDecoder(f *testing.F) {
	encoded := Encode(&Batch{Commands: [][]byte{[]byte("first"), {}, make([]byte, 200)}})
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, input []byte) {
		var expected Batch
		expectedErr := expected.UnmarshalVT(input)
		if _, err := SplitBatch(input); expectedErr != nil {
			require.Error(t, err)
		}
		commands, err := SplitBatch(Encode(&Batch{Commands: expected.Commands}))
		require.NoError(t, err)
		require.True(t, (&Batch{Commands: expected.Commands}).EqualVT(&Batch{Commands: commands}))
	})
}
