package client

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// FileInfo describes the file of a transfer.
type FileInfo struct {
	// Name is one visible path element on every supported operating system.
	Name string
	// Directory is empty, or a relative path of such elements, separated by slashes.
	Directory string
	// OriginalName is the sender's directory and name, if they had to be changed.
	// It is arbitrary text: never use it as a path.
	OriginalName string
	// MIMEType and Metadata are what the sender stated.
	MIMEType string
	Metadata string
	Size     uint64
	// Digest is the SHA-256 of the whole file.
	Digest []byte
	// ChunkSize is the unit in which a Store receives the file.
	ChunkSize uint32
	// Replaces is 0, or the transfer of an earlier version of the sender's file. A restart
	// of the sender interrupted that transfer, and it fails because the file has changed since.
	Replaces TransferID
}

// GetPath returns Directory and Name, joined by a slash.
func (f *FileInfo) GetPath() string { return importFileInfo(f).GetPath() }

// GetChunkCount returns the number of chunks.
func (f *FileInfo) GetChunkCount() uint32 { return importFileInfo(f).GetChunkCount() }

// GetChunkLength returns the length of the chunk at index.
func (f *FileInfo) GetChunkLength(index uint32) int { return importFileInfo(f).GetChunkLength(index) }

// GetChunkOffset returns the offset of the chunk at index.
func (f *FileInfo) GetChunkOffset(index uint32) int64 { return importFileInfo(f).GetChunkOffset(index) }

// ListChunks returns all chunks.
func (f *FileInfo) ListChunks() ChunkRanges { return exportRanges(importFileInfo(f).ListChunks()) }

// ValidateChunk checks that the file has a chunk of length bytes at index.
func (f *FileInfo) ValidateChunk(index uint32, length int) error {
	return importFileInfo(f).ValidateChunk(index, length)
}

// Validate checks every field. A FileInfo that comes from a Session is valid.
func (f *FileInfo) Validate() error { return importFileInfo(f).Validate() }

func exportFileInfo(info *wire.FileInfo) *FileInfo {
	return &FileInfo{
		Name: info.Name, Directory: info.Directory, OriginalName: info.OriginalName,
		MIMEType: info.MimeType, Metadata: string(info.Metadata),
		Size: info.Size, Digest: slices.Clone(info.Digest), ChunkSize: info.ChunkSize,
		Replaces: TransferID(info.Replaces),
	}
}

func importFileInfo(info *FileInfo) *wire.FileInfo {
	return &wire.FileInfo{
		Name: info.Name, Directory: info.Directory, OriginalName: info.OriginalName,
		MimeType: info.MIMEType, Metadata: []byte(info.Metadata),
		Size: info.Size, Digest: info.Digest, ChunkSize: info.ChunkSize, Replaces: uint64(info.Replaces),
	}
}

// ChunkRange holds the chunk indexes from Start, inclusive, to End, exclusive.
type ChunkRange struct{ Start, End uint32 }

// ChunkRanges is a set of chunk indexes as sorted, disjoint, non-adjacent ranges.
// Its methods never modify the receiver.
type ChunkRanges []ChunkRange

// Add returns the set with the indexes from start to end, exclusive, added.
func (r ChunkRanges) Add(start, end uint32) ChunkRanges { return r.Union(ChunkRanges{{start, end}}) }

// Union returns the set with all of other added.
func (r ChunkRanges) Union(other ChunkRanges) ChunkRanges {
	return exportRanges(importRanges(r).Union(importRanges(other)))
}

// Subtract returns the indexes of r that other lacks.
func (r ChunkRanges) Subtract(other ChunkRanges) ChunkRanges {
	return exportRanges(importRanges(r).Subtract(importRanges(other)))
}

// Contains reports whether index is in the set.
func (r ChunkRanges) Contains(index uint32) bool { return importRanges(r).Contains(index) }

// CountChunks returns the number of indexes in the set.
func (r ChunkRanges) CountChunks() uint32 { return importRanges(r).CountChunks() }

// CountBytes returns how many bytes of file the set covers.
func (r ChunkRanges) CountBytes(file *FileInfo) uint64 {
	return importRanges(r).CountBytes(importFileInfo(file))
}

func exportRanges(ranges wire.Ranges) ChunkRanges {
	return convertSlice(ranges, func(span *wire.ChunkRange) ChunkRange { return ChunkRange{span.Start, span.End} })
}

func importRanges(ranges ChunkRanges) wire.Ranges {
	return convertSlice(ranges, func(span ChunkRange) *wire.ChunkRange {
		return &wire.ChunkRange{Start: span.Start, End: span.End}
	})
}
