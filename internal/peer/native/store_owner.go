package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
)

// replacementCheckInterval is shorter than a user takes to pause or mute a new instance.
const replacementCheckInterval = 50 * time.Millisecond

// watchReplacement stops the session once a newer instance has opened its store. Without signaling or a
// registry majority, it would otherwise send media through the choices that the user makes in that instance.
func (s *Session) watchReplacement(checker store.ReplacementChecker) {
	ticker := time.NewTicker(replacementCheckInterval)
	defer ticker.Stop()
	for !checker.IsReplaced() {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
	}
	s.handleEvent(s.engine.StoreReplaced)
}
