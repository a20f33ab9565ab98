package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
)

// The other random tests change one member at a time. Here each operator uses another node, and some nodes are down.
func TestConcurrentMemberChangesDuringAnOutageLoseNoCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			defer failOnPanic(t)
			nodeCount := 3 + int(seed%4)
			f := newLoadedFixture(t, seed, nodeCount, 2)
			f.startWorkload(50 * time.Millisecond)
			var nodes []*replicationsim.Node
			for _, index := range f.Random.Perm(nodeCount) {
				nodes = append(nodes, f.Nodes[index])
			}
			// The first node stays, and is never down.
			removed, candidates := nodes[1:2+f.Random.IntN(nodeCount-1)], slices.Clone(nodes[1:])
			f.Random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
			down := candidates[:(min(nodeCount, 5)-1)/2]
			crashNodes(down)
			f.RunFor(f.DrawDuration(2 * demotionTime))
			pendingCount, operators := 2*len(removed), []*replicationsim.Node{nodes[0]}
			for _, node := range removed {
				operators = append(operators, f.addMember(operators[f.Random.IntN(len(operators))], func() { pendingCount-- }))
				f.removeMember(operators[f.Random.IntN(len(operators))], node, func() { pendingCount-- })
				f.RunFor(f.DrawDuration(300 * time.Millisecond))
			}
			f.RunFor(f.DrawDuration(2 * demotionTime))
			for _, node := range down {
				if !slices.Contains(removed, node) {
					node.Start()
				}
			}
			require.True(t, f.RunUntil(2*time.Minute, func() bool { return pendingCount == 0 }), "%d changes are unfinished", pendingCount)
			f.waitUntil("balance", f.IsBalanced)
			f.commitToAllShards()
			require.Len(t, f.listVoters(), min(nodeCount, 5))
		})
	}
}
