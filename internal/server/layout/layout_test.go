package layout_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/layout"
	"github.com/galewright/galewright/internal/server/replication/placement"
)

func TestVerdictMatchesThePlacementOfReplicas(t *testing.T) {
	for encoded := range 5 * 5 * 5 * 3 {
		var regions []string
		for index, count := range []int{encoded % 5, encoded / 5 % 5, encoded / 25 % 5, encoded / 125} {
			regions = append(regions, slices.Repeat([]string{string(rune('a' + index))}, count)...)
		}
		judged := layout.New(regions, nil)
		if !judged.HasSeveralRegions() {
			continue
		}
		var nodes []placement.Node
		for index, region := range regions {
			nodes = append(nodes, placement.Node{ID: uint64(index + 1), Region: region})
		}
		survives := true
		for _, group := range placement.Rebalance(nodes, make([][]uint64, 12)) {
			counts := map[string]int{}
			for _, id := range group {
				counts[regions[id-1]]++
				survives = survives && 2*counts[regions[id-1]] < len(group)
			}
		}
		require.Equal(t, survives, len(judged.ListWeaknesses()) == 0, regions)
	}
}

func TestProblemsOfRelaysAndNames(t *testing.T) {
	for _, test := range []struct{ signaling, relays, expected string }{
		{"a,b,c", "a,b", ""},
		{"a,a,a", "a", ""},
		{",,", "", ""},
		{"a,b,c", "a,a", "Region a has all relays"},
		{"a,b,c", "a,d", "Region d has relays but no signaling node"},
		{"a,b,c", "a,b,", "1 relays have no region"},
	} {
		judged := layout.New(strings.Split(test.signaling, ","), strings.Split(test.relays, ","))
		problems := strings.Join(append(judged.ListMistakes(), judged.ListWeaknesses()...), " ")
		require.Contains(t, problems, test.expected)
		require.Equal(t, test.expected == "", problems == "", problems)
	}
}
