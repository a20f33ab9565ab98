//go:build !race

package worker

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// The objects together exceed the heap of a worker that fills a core. They are address space, and not
// resident until used, except that the runtime clears an object that overlaps memory which it has used before.
const hugeObjectCount, hugeObjectSize = 32, 16 << 20

// enableHugePages asks for transparent huge pages under the future heap. Each event touches another session's
// memory, so TLB misses are a large part of a worker's CPU time (journal/generator-cost.md).
//
// The runtime has no such option. It allocates at the lowest free address, so the advice is given for
// large objects, which are then freed. Without kernel support, or if the range is not reused, only speed is lost.
func enableHugePages() {
	objects := make([][]byte, hugeObjectCount)
	for index := range objects {
		objects[index] = make([]byte, hugeObjectSize)
	}
	for _, object := range objects {
		_ = unix.Madvise(object, unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
