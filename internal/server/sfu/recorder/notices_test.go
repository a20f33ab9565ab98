package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpeechCountsFromANoticeThatCanHaveArrived(t *testing.T) {
	var notices Notices
	precedes := func(id string, second time.Duration) bool { return notices.Precedes(id, origin+second*time.Second) }
	notices.AssumeSent("ana")
	// Ben's link has failed just before the notice, and returns after 10 s. It fails again after 20 s.
	for second := range time.Duration(30) {
		notices.Update(origin+second*time.Second, "ben", second == 0 || second >= 10 && second < 20)
		notices.Update(origin+second*time.Second, "ana", false)
	}
	require.Equal(t, []bool{true, false, true, true, false},
		[]bool{precedes("ana", 0), precedes("ben", 9), precedes("ben", 10), precedes("ben", 25), precedes("chloe", 25)})
	notices.Reset()
	require.False(t, precedes("ben", 25))
}
