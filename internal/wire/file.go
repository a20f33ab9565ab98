package wire

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// Limits of the fields of a FileInfo, in bytes.
const (
	MaxOriginalNameSize = 1024
	MaxDirectorySize    = 512
	MaxMIMETypeSize     = 127
	MaxMetadataSize     = 1024
)

// SFUStoreID is the Instance.StoreId of every SFU, so that the registry orders their instances by the start count alone.
const SFUStoreID = "sfu"

// FileDescription is what an application says about a file that it sends.
type FileDescription struct {
	// Name and Directory may be any text. Slashes separate the elements of Directory.
	Name, Directory string
	MIMEType        string
	Metadata        []byte
}

// NewFileInfo describes a file under a safe name and directory. The caller sets Digest.
func NewFileInfo(description FileDescription, size uint64) (*FileInfo, error) {
	info := &FileInfo{
		Name: SanitizeFileName(description.Name), Directory: sanitizeDirectory(description.Directory),
		MimeType: description.MIMEType, Metadata: slices.Clone(description.Metadata),
		Size: size, ChunkSize: ChunkSize,
	}
	if original := joinPath(description.Directory, description.Name); original != info.GetPath() {
		info.OriginalName = TruncateText(original, MaxOriginalNameSize)
	}
	return info, info.validateDescription()
}

// GetPath returns the safe directory and name, joined by a slash.
func (f *FileInfo) GetPath() string { return joinPath(f.GetDirectory(), f.GetName()) }

// joinPath, unlike path.Join, keeps dot elements.
func joinPath(directory, name string) string {
	if directory == "" || directory == "." {
		return name
	}
	return strings.TrimSuffix(directory, "/") + "/" + name
}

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

// Validate checks every field of an offered file.
func (f *FileInfo) Validate() error {
	if err := f.validateDescription(); err != nil {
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

func (f *FileInfo) validateDescription() error {
	isUnprintable := func(character rune) bool { return character < ' ' || character > '~' }
	switch {
	case f.GetSize() > MaxFileSize:
		return fmt.Errorf("%w: %d bytes, limit %d", ErrFileTooLarge, f.Size, uint64(MaxFileSize))
	case len(f.GetMetadata()) > MaxMetadataSize:
		return fmt.Errorf("%w: metadata has %d bytes, limit %d", ErrMalformed, len(f.Metadata), MaxMetadataSize)
	case len(f.GetMimeType()) > MaxMIMETypeSize || strings.ContainsFunc(f.GetMimeType(), isUnprintable):
		return fmt.Errorf("%w: mime_type is not printable ASCII of at most %d bytes", ErrMalformed, MaxMIMETypeSize)
	case f.GetOriginalName() != TruncateText(f.GetOriginalName(), MaxOriginalNameSize):
		return fmt.Errorf("%w: original_name is not UTF-8 of at most %d bytes", ErrMalformed, MaxOriginalNameSize)
	}
	return validateLocation(f.GetDirectory(), f.GetName())
}
