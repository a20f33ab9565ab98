package files

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/catalog"
)

const (
	// assemblyWaitTime is how long a request waits for an assembly. It leaves part of api.RequestTimeout for the rest.
	assemblyWaitTime = 15 * time.Second
	// A node runs maxRunningAssemblyCount assemblies at once, so that they take little from signaling. Up to maxAssemblyCount run or wait.
	maxRunningAssemblyCount = 2
	maxAssemblyCount        = 64
)

var errAssembling = errors.New("the assembly has not finished")

// assemblies runs at most one assembly for each call. It outlasts the request that has started it.
type assemblies struct {
	// ctx ends at close.
	ctx     context.Context
	cancel  context.CancelFunc
	slots   *semaphore.Weighted
	workers sync.WaitGroup

	// mutex protects jobs.
	mutex sync.Mutex
	jobs  map[catalog.CallKey]*assemblyJob
}

// assemblyJob has its result once done is closed.
type assemblyJob struct {
	done     chan struct{}
	manifest *catalog.RecordingManifest
	err      error
}

func newAssemblies() *assemblies {
	a := &assemblies{slots: semaphore.NewWeighted(maxRunningAssemblyCount), jobs: map[catalog.CallKey]*assemblyJob{}}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

// waitForAssembly starts that of listing, unless one of its call runs. It fails with errAssembling when ctx ends.
func (a *assemblies) waitForAssembly(ctx context.Context, stored *catalog.Catalog, listing *catalog.RecordingListing) (*catalog.RecordingManifest, error) {
	job := a.startJob(stored, listing)
	if job == nil {
		return nil, api.NewError(api.CodeOverloaded, "the node is at its limit of %d recordings that wait for their assembly", maxAssemblyCount)
	}
	select {
	case <-ctx.Done():
		return nil, errAssembling
	case <-job.done:
		return job.manifest, job.err
	}
}

// startJob returns nil at the limit.
func (a *assemblies) startJob(stored *catalog.Catalog, listing *catalog.RecordingListing) *assemblyJob {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	call := listing.Revision.Call
	if a.jobs[call] != nil || len(a.jobs) == maxAssemblyCount || a.ctx.Err() != nil {
		return a.jobs[call]
	}
	job := &assemblyJob{done: make(chan struct{})}
	a.jobs[call] = job
	a.workers.Go(func() {
		job.manifest, job.err = a.runAssembly(stored, listing)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.jobs, call)
		close(job.done)
	})
	return job
}

func (a *assemblies) runAssembly(stored *catalog.Catalog, listing *catalog.RecordingListing) (*catalog.RecordingManifest, error) {
	if err := a.slots.Acquire(a.ctx, 1); err != nil {
		return nil, err
	}
	defer a.slots.Release(1)
	manifest, err := assembly.Assemble(a.ctx, stored, listing)
	if err != nil {
		return nil, errors.Join(err, stored.DeleteOrphanedOutput(a.ctx, listing))
	}
	return manifest, stored.AddManifest(a.ctx, listing, manifest)
}

// close cancels the assemblies, and waits for them.
func (a *assemblies) close() {
	a.mutex.Lock()
	a.cancel()
	a.mutex.Unlock()
	a.workers.Wait()
}
