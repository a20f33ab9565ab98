package wire

// CountUsablePaths returns the number of paths of kind that are not retired.
func (g *Grant) CountUsablePaths(kind PathKind) (count int) {
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && !path.Retired {
			count++
		}
	}
	return count
}

// HasSparePath reports whether a path of kind is not in use.
func (g *Grant) HasSparePath(kind PathKind) bool {
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && !path.InUse {
			return true
		}
	}
	return false
}

// GetPathKind returns the kind of the single path that s puts in use, if there is one.
func (s Step) GetPathKind() PathKind {
	switch s {
	case Step_PATH_RESTART:
		return PathKind_DIRECT
	case Step_RELAY_FALLBACK:
		return PathKind_RELAY
	}
	return PathKind_NO_PATH_KIND
}
