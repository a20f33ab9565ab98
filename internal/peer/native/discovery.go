package native

import (
	"context"
	"time"
)

func (s *Session) fetchNodeURLs() {
	if s.config.FetchURLs == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, tokenTimeout)
		defer cancel()
		if nodeURLs, err := s.config.FetchURLs(ctx); err == nil {
			s.handleEvent(func(time.Duration) { s.engine.AddNodeURLs(nodeURLs) })
		} else if s.ctx.Err() == nil {
			s.config.Logger.Warn("URL refresh failed", "error", err)
		}
	}()
}
