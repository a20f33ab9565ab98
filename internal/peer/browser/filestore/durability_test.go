package filestore

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

var errDevice = errors.New("injected device error")

// cachedDirectory is a page cache above device. As on Linux, the
// writes of a failed flush stay readable, and no later flush stores them.
type cachedDirectory struct {
	*memoryDirectory
	device *memoryDirectory
	dirty  map[string][]cachedWrite
	// failingSuffix, if not empty, selects the files whose flushes fail.
	failingSuffix string
}

type cachedWrite struct {
	data   []byte
	offset int64
}

func (d *cachedDirectory) WriteAt(name string, data []byte, offset int64) error {
	d.dirty[name] = append(d.dirty[name], cachedWrite{bytes.Clone(data), offset})
	return d.memoryDirectory.WriteAt(name, data, offset)
}

func (d *cachedDirectory) Flush(name string) (err error) {
	writes := d.dirty[name]
	delete(d.dirty, name)
	if d.failingSuffix != "" && strings.HasSuffix(name, d.failingSuffix) {
		return errDevice
	}
	for _, write := range writes {
		err = errors.Join(err, d.device.WriteAt(name, write.data, write.offset))
	}
	return err
}

func TestChunksReportedAfterAFailedFlushAndAReloadAreOnTheDevice(t *testing.T) {
	for _, suffix := range []string{dataSuffix, digestsSuffix} {
		for _, replacesDamagedChunks := range []bool{false, true} {
			cached, cache := newStore()
			remounted, device := newStore()
			directory := &cachedDirectory{memoryDirectory: cache, device: device, dirty: map[string][]cachedWrite{}}
			cached.Directory = directory
			opened, _ := openFile(t, cached)
			if replacesDamagedChunks {
				expectError(t, writeChunks(opened, testEpoch, content), nil)
				expectError(t, cached.getEntry(testID, dataSuffix).writeDurably([]byte("xxxxx"), 0), nil)
				opened, _ = openFile(t, cached)
			}
			directory.failingSuffix = suffix
			expectError(t, writeChunks(opened, testEpoch, content), errDevice)
			directory.failingSuffix = ""

			_, reported := openFile(t, cached)
			if _, durable := openFile(t, remounted); len(reported.Subtract(durable)) > 0 {
				t.Errorf("suffix %s, replacesDamagedChunks %t: chunks %v were reported, but the device has %v",
					suffix, replacesDamagedChunks, reported, durable)
			}
		}
	}
}
