package wire_test

import (
	"crypto/sha256"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func newFileInfo(t *testing.T, directory, name string) *wire.FileInfo {
	info, err := wire.NewFileInfo(wire.FileDescription{Directory: directory, Name: name}, wire.MaxFileSize)
	require.NoError(t, err)
	info.Digest = make([]byte, sha256.Size)
	require.NoError(t, info.Validate())
	return info
}

func TestUnsafeNameIsReplacedBySenderAndRefusedByReceiver(t *testing.T) {
	for name, expected := range map[string]string{
		"": "_", ".": "_", "..": "_", "../passwd": "_._passwd", "a/b": "a_b", `a\b`: "a_b", "C:x": "C_x",
		".hidden": "_hidden", "trailing.": "trailing", " leading": "leading", "a\x00b": "a_b", "a\nb": "a_b",
		"photo\u202egnp.exe": "photo_gnp.exe", "\xff": "_", "nul": "_nul", "COM1.txt": "_COM1.txt",
		"scan 10:15.csv": "scan 10_15.csv", `pipe 12" weld.jpg`: "pipe 12_ weld.jpg",

		strings.Repeat("a", wire.MaxFileNameSize+1): strings.Repeat("a", wire.MaxFileNameSize),
		strings.Repeat("検", 72) + ".pdf":            strings.Repeat("検", 65) + ".pdf",
	} {
		info := newFileInfo(t, "", name)
		require.Equal(t, expected, info.Name)
		require.Equal(t, strings.ToValidUTF8(name, "\ufffd"), info.OriginalName)
		info.Name = name
		require.ErrorIs(t, info.Validate(), wire.ErrUnsafeFileName, "name %q", name)
	}
	for _, name := range []string{"blade 7.tar.gz", "Prüfung-検査.pdf", "console.log", "COM10", "9.41\u202fAM 🔧.png"} {
		info := newFileInfo(t, "photos/blade 2", name)
		require.Equal(t, "photos/blade 2/"+name, info.GetPath())
		require.Empty(t, info.OriginalName)
	}
}

func TestUnsafeDirectoryIsReplacedBySenderAndRefusedByReceiver(t *testing.T) {
	for directory, expected := range map[string]string{
		"/etc": "etc", "../a": "_/a", "a//./b": "a/b", `C:\a`: "C__a", ".galewright": "_galewright",

		strings.Repeat("d/", 400) + "d": strings.Repeat("d/", 255) + "d",
	} {
		info := newFileInfo(t, directory, "a.jpg")
		require.Equal(t, expected, info.Directory)
		require.Equal(t, directory+"/a.jpg", info.OriginalName)
		info.Directory = directory
		require.ErrorIs(t, info.Validate(), wire.ErrUnsafeFileName, "directory %q", directory)
	}
}

func TestNewFileInfoEnforcesLimits(t *testing.T) {
	_, err := wire.NewFileInfo(wire.FileDescription{}, wire.MaxFileSize+1)
	require.ErrorIs(t, err, wire.ErrFileTooLarge)
	for _, description := range []wire.FileDescription{
		{Metadata: make([]byte, wire.MaxMetadataSize+1)},
		{MIMEType: strings.Repeat("a", wire.MaxMIMETypeSize+1)},
		{MIMEType: "text/plain\r\n"},
	} {
		_, err := wire.NewFileInfo(description, 1)
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func FuzzNewFileInfo(f *testing.F) {
	f.Add("a/../b", "aux."+strings.Repeat("x", 300))
	f.Add("", "con"+strings.Repeat(" ", 300)+"x.txt")
	f.Fuzz(func(t *testing.T, directory, name string) {
		path := newFileInfo(t, directory, name).GetPath()
		require.True(t, fs.ValidPath(path), path)
		require.NotContains(t, "/"+path, "/.")
	})
}
