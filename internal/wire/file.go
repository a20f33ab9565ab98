package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// GetChunkCount returns the number of chunks in a valid file.
func (f *FileInfo) GetChunkCount() uint32 {
	return uint32((f.Size + uint64(f.ChunkSize) - 1) / uint64(f.ChunkSize))
}

// GetChunkLength returns the length of the chunk at index in a valid file.
func (f *FileInfo) GetChunkLength(index uint32) int {
	return int(min(uint64(f.ChunkSize), f.Size-uint64(index)*uint64(f.ChunkSize)))
}

// GetChunkOffset returns the offset of the chunk at index.
func (f *FileInfo) GetChunkOffset(index uint32) int64 { return int64(index) * int64(f.ChunkSize) }

// ListChunks returns all chunks of a valid file.
func (f *FileInfo) ListChunks() Ranges { return Ranges{}.Add(0, f.GetChunkCount()) }

// ValidateChunk checks that a valid file has a chunk of length bytes at index.
func (f *FileInfo) ValidateChunk(index uint32, length int) error {
	if index >= f.GetChunkCount() || length != f.GetChunkLength(index) {
		return fmt.Errorf("%w: chunk %d with %d bytes in a file of %d bytes", ErrMalformed, index, length, f.Size)
	}
	return nil
}

// Validate checks the name, size, chunk size and digest length of an offered file.
func (f *FileInfo) Validate() error {
	if err := ValidateFile(f.GetName(), f.GetSize()); err != nil {
		return err
	}
	if f.ChunkSize == 0 || f.ChunkSize > ChunkSize || f.GetChunkCount() > MaxChunkCount {
		return fmt.Errorf("%w: chunk_size %d for size %d", ErrMalformed, f.ChunkSize, f.Size)
	}
	if len(f.Digest) != sha256.Size {
		return fmt.Errorf("%w: digest has %d bytes, expected %d", ErrMalformed, len(f.Digest), sha256.Size)
	}
	return nil
}

// ValidateFile checks that size is within the limit and that name is one
// visible path element on every supported operating system.
func ValidateFile(name string, size uint64) error {
	var problem string
	switch {
	case size > MaxFileSize:
		return fmt.Errorf("%w: %d bytes, limit %d", ErrFileTooLarge, size, uint64(MaxFileSize))
	case name == "" || len(name) > MaxFileNameSize:
		return fmt.Errorf("%w: %d bytes, expected 1 to %d", ErrUnsafeFileName, len(name), MaxFileNameSize)
	case !utf8.ValidString(name):
		problem = "is not UTF-8"
	case strings.ContainsAny(name, `/\:*?"<>|`):
		problem = `contains one of / \ : * ? " < > |`
	case strings.ContainsFunc(name, isControlCharacter):
		problem = "contains a control character"
	case strings.Trim(name, ". ") != name:
		problem = "starts or ends with a dot or a space"
	case isDeviceName(name):
		problem = "is a Windows device name"
	default:
		return nil
	}
	return fmt.Errorf("%w: %q %s", ErrUnsafeFileName, name, problem)
}

func isControlCharacter(character rune) bool {
	return unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character)
}

func isDeviceName(name string) bool {
	stem, _, _ := strings.Cut(strings.ToUpper(name), ".")
	switch stem = strings.TrimRight(stem, " "); stem {
	case "CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$":
		return true
	}
	return len(stem) == 4 && (stem[:3] == "COM" || stem[:3] == "LPT") && stem[3] >= '1' && stem[3] <= '9'
}
