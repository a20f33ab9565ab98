package chunkstore

import "github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"

// While Publish renames a partial file, that has a second hard link. If the partial file is missing
// after a crash, a link count of 2 shows that it was renamed and not deleted, wherever it is now.

func (f *file) getLinkPath() string { return replaceSuffix(f.session.getPartialPath(f.id), linkSuffix) }

// createLink does nothing on a file system without hard links.
func (f *file) createLink() {
	if linker, isLinker := f.session.files.(filesystem.Linker); isLinker && f.removeLink() == nil {
		_ = linker.Link(f.session.getPartialPath(f.id), f.getLinkPath())
	}
}

func (f *file) removeLink() error {
	if _, isLinker := f.session.files.(filesystem.Linker); !isLinker {
		return nil
	}
	return f.session.files.RemoveAll(f.getLinkPath())
}

// wasRenamed requires that the partial file is missing.
func (f *file) wasRenamed() (bool, error) {
	linker, isLinker := f.session.files.(filesystem.Linker)
	if !isLinker {
		return false, nil
	}
	// A backup by hard links has added two names, and then the count proves nothing.
	linkCount, err := linker.CountLinks(f.getLinkPath())
	return linkCount == 2, ignoreAbsence(err)
}
