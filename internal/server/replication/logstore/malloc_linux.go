//go:build cgo

package logstore

// In a build with cgo, Pebble allocates blocks with malloc, and each snapshot is one block.
// After the first such block is freed, glibc raises its mmap threshold and serves them from
// per-thread arenas, each of which keeps its peak size. Setting the threshold, here to its
// initial value, disables that adjustment. See journal/registry-soak.md.

/*
#include <malloc.h>

static void set_mmap_threshold(int byte_count) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, byte_count);
#endif
}
*/
import "C"

const mmapThresholdBytes = 128 << 10

func init() { C.set_mmap_threshold(mmapThresholdBytes) }
