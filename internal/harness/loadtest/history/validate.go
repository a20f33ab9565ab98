package history

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxDuration limits a run to well within the range of 32-bit frame times.
const maxDuration = 14 * 24 * time.Hour

func (r *Run) validate() error {
	switch {
	case r.SessionCount < 1:
		return fmt.Errorf("session_count is %d, expected at least 1", r.SessionCount)
	case r.Duration <= 0 || r.Duration > maxDuration:
		return fmt.Errorf("the duration is %v, expected more than 0 and at most %v", r.Duration, maxDuration)
	case r.FPS <= 0:
		return fmt.Errorf("fps is %v, expected more than 0", r.FPS)
	}
	return nil
}

func (s *Session) validate() (err error) {
	for index, role := range s.Roles {
		if role != wire.Role_FIELD && role != wire.Role_EXPERT {
			return fmt.Errorf("instance %d has the unknown role %d", index, role)
		}
	}
	for _, index := range s.ThumbnailIndexes {
		if index < 0 || int(index) >= len(s.Decodes) {
			return fmt.Errorf("a thumbnail names decode %d of %d", index, len(s.Decodes))
		}
	}
	s.visitStamps(func(stamps []*Stamp) {
		for index, stamp := range stamps {
			if stamp.Instance < 0 || stamp.Instance >= len(s.Roles) {
				err = fmt.Errorf("a record names instance %d of %d", stamp.Instance, len(s.Roles))
			} else if index > 0 && stamp.At < stamps[index-1].At {
				err = fmt.Errorf("the record at %v follows one at %v", stamp.At, stamps[index-1].At)
			}
		}
	})
	return err
}
