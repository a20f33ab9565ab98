package parity_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/parity"
)

func TestParityAndLateSymbolsRestoreTheMissingOnes(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sources := make([][]byte, 20+random.IntN(parity.MaxWindowCount-20))
		for i := range sources {
			for range 1 + random.IntN(40) {
				sources[i] = append(sources[i], byte(random.Uint32()))
			}
		}
		received, missing := slices.Clone(sources), random.Perm(len(sources))[:1+random.IntN(16)]
		for _, index := range missing {
			received[index] = nil
		}
		var decoder parity.Decoder
		// With the late symbol there are two spare equations, since one in 256 is linearly dependent.
		for paritySeed := range uint64(len(missing) + 1) {
			window := parity.Window{End: uint64(len(sources)), Seed: paritySeed}
			sum := window.Encode(func(index uint64) []byte { return sources[index] })
			decoder.AddParity(window, sum, func(index uint64) []byte { return received[index] })
			if late := missing[0]; paritySeed == 0 {
				received[late] = sources[late]
				decoder.AddSource(uint64(late), sources[late])
			}
		}
		for index, symbol := decoder.TakeRestored(); symbol != nil; index, symbol = decoder.TakeRestored() {
			received[index] = symbol
		}
		if !slices.EqualFunc(received, sources, bytes.Equal) {
			t.Fatalf("seed %d: %d missing symbols were not restored exactly", seed, len(missing))
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	symbol := make([]byte, 1100)
	for b.Loop() {
		parity.Window{End: parity.MaxWindowCount}.Encode(func(uint64) []byte { return symbol })
	}
}
