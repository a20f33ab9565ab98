package grayfailure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var start = time.Unix(1e9, 0)

// newServers returns servers with 100 users and a quarter of their capacity in use.
func newServers(regions string, complaintCounts ...int) []Server {
	servers := make([]Server, len(regions))
	for index := range servers {
		servers[index] = Server{Evidence: new(Evidence), Region: regions[index : index+1], UserCount: 100, Load: 1, Capacity: 4}
		servers[index].AddComplaints(start, complaintCounts[index])
	}
	return servers
}

func listDegraded(now time.Time, servers []Server) (indexes []int) {
	JudgeServers(now, servers)
	for index, server := range servers {
		if server.IsDegraded() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestOnlyServersThatStandOutAreDegraded(t *testing.T) {
	for name, test := range map[string]struct {
		servers  []Server
		expected []int
	}{
		"one of three":                  {newServers("aaa", 2, 60, 0), []int{1}},
		"one of two":                    {newServers("aa", 60, 0), []int{0}},
		"the only one":                  {newServers("a", 100), nil},
		"a few users":                   {newServers("aaa", 19, 0, 0), nil},
		"all alike":                     {newServers("aaa", 60, 50, 40), nil},
		"all of one region":             {newServers("aabbcc", 60, 50, 0, 0, 0, 0), nil},
		"the only one of its region":    {newServers("abb", 60, 0, 0), []int{0}},
		"at most half, the worst first": {newServers("aaa", 60, 90, 0), []int{1}},
	} {
		require.Equal(t, test.expected, listDegraded(start, test.servers), name)
	}
}

func TestFourSessionsCannotDegradeAServerThatHasNoOthers(t *testing.T) {
	servers := newServers("aaa", 4, 0, 0)
	servers[0].UserCount = 4
	require.Empty(t, listDegraded(start, servers))
}

func TestServerStaysInUseWhileTheOthersLackCapacity(t *testing.T) {
	servers := newServers("aaa", 90, 0, 0)
	servers[1].Load, servers[2].Load = 3.2, 3.2
	require.Empty(t, listDegraded(start, servers))
	servers[1].Load = 1
	require.Equal(t, []int{0}, listDegraded(start, servers))
	servers[2].Capacity = 0
	servers[1].Load = 3
	require.Empty(t, listDegraded(start, servers))
}

func TestEachRelapseDoublesTheHoldTime(t *testing.T) {
	servers, now := newServers("aaa", 0, 0, 0), start
	for _, holdTime := range []time.Duration{minHoldTime, 2 * minHoldTime, 4 * minHoldTime} {
		servers[0].AddComplaints(now, 50)
		expected := now.Add(Window + holdTime)
		for len(listDegraded(now, servers)) > 0 {
			now = now.Add(time.Second)
		}
		require.WithinDuration(t, expected, now, time.Second)
	}
}

func TestOnlyRepeatedPausesThatStandOutDegradeAServer(t *testing.T) {
	for name, test := range map[string]struct {
		pausesMs  [3][]int
		userCount int
		expected  []int
	}{
		"two long pauses":   {[3][]int{nil, {800, 800}, {300}}, 100, []int{1}},
		"many short pauses": {[3][]int{{300, 300, 300, 300, 300}}, 100, []int{0}},
		"two short pauses":  {[3][]int{{700, 700}}, 100, nil},
		"one long pause":    {[3][]int{{9000}}, 100, nil},
		"all alike":         {[3][]int{{900, 900}, {700}, {400, 400}}, 100, nil},
		"a few users":       {[3][]int{{900, 900}}, 4, nil},
	} {
		servers := newServers("aaa", 0, 0, 0)
		for index, pausesMs := range test.pausesMs {
			servers[index].UserCount = test.userCount
			for _, pauseMs := range pausesMs {
				servers[index].AddPause(start, time.Duration(pauseMs)*time.Millisecond)
			}
		}
		require.Equal(t, test.expected, listDegraded(start, servers), name)
		require.Empty(t, listDegraded(start.Add(Window), servers), name)
	}
}
