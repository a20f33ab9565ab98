package registry

// countSkippedEpochs returns the number of epochs below epoch that have no attempt.
func (s *Session) countSkippedEpochs(epoch uint64) (count uint64) {
	for _, gap := range s.EpochGaps {
		if gap.Last < epoch {
			count += gap.Last - gap.First + 1
		}
	}
	return count
}
