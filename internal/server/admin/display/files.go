package display

import (
	"io"
	"path"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// WriteFiles prints one row per stored file.
func WriteFiles(output io.Writer, page api.FilePage) error {
	return writeTable(output, func(t *table) {
		t.addHeader("FILE BYTES SENDER STORED PATH")
		for _, file := range page.Files {
			t.addRow(file.ID.String(), file.Size, file.Sender.Name, file.StoredAt, path.Join(file.Directory, file.Name))
		}
	})
}

// WriteSavedFiles prints where each downloaded file is.
func WriteSavedFiles(output io.Writer, files []api.SavedFile) error {
	return writeTable(output, func(t *table) {
		t.addHeader("FILE SAVED_AS")
		for _, file := range files {
			t.addRow(file.ID, file.Path)
		}
	})
}

// WriteFileDeletion prints the number of deleted files.
func WriteFileDeletion(output io.Writer, deletion api.FileDeletion) error {
	return writeTable(output, func(t *table) { t.addRow("deleted", deletion.DeletedCount) })
}
