package video

import "github.com/galewright/galewright/internal/peer/engine/bandwidth"

// StartsKeyframe reports whether the fragment index, which the sender must hold, is the first of a keyframe.
func (s *Sender) StartsKeyframe(index uint64) bool {
	header, _, _ := parseSymbol(s.fragments.FindEntry(index).prefix)
	return header.keyframe && header.position == 0
}

// HandleBlindKeyframe follows a standby keyframe that has left during the outage, and so delays no later frame.
func (p *Planner) HandleBlindKeyframe() { p.sent = bandwidth.Bucket{} }
