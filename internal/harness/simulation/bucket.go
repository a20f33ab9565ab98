package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

var (
	errBucketDown = errors.New("the storage is down")
	// chunkRecordPattern matches the key of a record of chunks, as docs/object-storage.md specifies it.
	chunkRecordPattern = regexp.MustCompile(`/records/\d+\.\d+\.([0-9a-f]+)\.[0-9a-f]+\.chunks\.(.+)$`)
)

// bucket is the storage of all SFUs. Only ReadObject is called concurrently, and never during a write.
type bucket struct {
	simulator *simulator
	objects   map[string][]byte
	// faultCount is the number of outages in effect. Every request then fails, and some creations succeed unanswered.
	faultCount int
}

func (b *bucket) checkAvailability() error {
	if b.faultCount > 0 {
		return errBucketDown
	}
	return nil
}

func (b *bucket) CreateObject(_ context.Context, key string, content io.Reader, _ int64, _ [sha256.Size]byte) error {
	data, err := io.ReadAll(content)
	if err != nil || b.faultCount > 0 && b.simulator.drawBool(0.7) {
		return errors.Join(err, b.checkAvailability())
	}
	if b.objects[key] != nil {
		return errors.Join(b.checkAvailability(), fs.ErrExist)
	}
	b.objects[key] = data
	return b.checkAvailability()
}

func (b *bucket) findObject(key string) ([]byte, error) {
	if err := b.checkAvailability(); err != nil {
		return nil, err
	} else if b.objects[key] == nil {
		return nil, fs.ErrNotExist
	}
	return b.objects[key], nil
}

func (b *bucket) ReadObject(_ context.Context, key string, offset int64, buffer []byte) error {
	data, err := b.findObject(key)
	if err == nil {
		_, err = bytes.NewReader(data).ReadAt(buffer, offset)
	}
	return err
}

func (b *bucket) GetObjectSize(_ context.Context, key string) (int64, error) {
	data, err := b.findObject(key)
	return int64(len(data)), err
}

func (b *bucket) ListObjects(_ context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for key, data := range b.objects {
		if strings.HasPrefix(key, prefix) {
			sizes[key] = int64(len(data))
		}
	}
	return sizes, b.checkAvailability()
}

func (b *bucket) DeleteObjects(_ context.Context, keys []string) error {
	if err := b.checkAvailability(); err != nil {
		return err
	}
	for _, key := range keys {
		delete(b.objects, key)
	}
	return nil
}

func (*bucket) FormatLocation(key string) string { return key }

// listDurableChunks returns the chunks of an upload that are in the bucket, whatever the store claims.
func (b *bucket) listDurableChunks(callID string, id wire.TransferID) (chunks wire.Ranges) {
	for key := range maps.Keys(b.objects) {
		match := chunkRecordPattern.FindStringSubmatch(key)
		if match == nil || !strings.HasPrefix(key, "calls/"+callID+"/") || match[1] != strconv.FormatUint(uint64(id), 16) {
			continue
		}
		for text := range strings.SplitSeq(match[2], ".") {
			startText, endText, _ := strings.Cut(text, "-")
			start, startErr := strconv.Atoi(startText)
			end, endErr := strconv.Atoi(endText)
			checkError(errors.Join(startErr, endErr))
			chunks = chunks.Add(uint32(start), uint32(end))
		}
	}
	return chunks
}
