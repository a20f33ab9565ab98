package video

import "github.com/galewright/galewright/internal/peer/engine/dataplane/packet"

// StartsKeyframe reports whether the fragment index, which the sender must hold, is the first of a keyframe.
func (s *Sender) StartsKeyframe(index uint64) bool {
	header, _, _ := parseSymbol(s.fragments.FindEntry(index).symbol)
	return header.keyframe && header.position == 0
}

// AppendCopy appends the record of the fragment index, which the sender must hold, to buffer. Its state stays.
func (s *Sender) AppendCopy(buffer []byte, index uint64) (extended []byte, elidedSize int) {
	copied := s.fragments.FindEntry(index)
	return append(packet.AppendNumbers(buffer, index), copied.symbol...), int(copied.elidedSize)
}
