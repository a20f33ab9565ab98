package packetio

import (
	"errors"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/udpmessage"
)

// batchEngine serves all sockets with a few workers, each on its own epoll instance.
type batchEngine struct {
	options    Options
	workers    []*worker
	bindCount  atomic.Uint32
	goroutines sync.WaitGroup
}

// New starts an engine.
//
// It raises GOMAXPROCS above the worker count if necessary. A busy worker never
// enters the Go scheduler, so other goroutines would otherwise wait for its preemption.
func New(options Options) (Engine, error) {
	if options.Portable {
		return newPortable(), nil
	}
	options.WorkerCount = max(options.WorkerCount, 1)
	options.DisableSegmentation = options.DisableSegmentation || !isSegmentationSupported()
	if runtime.GOMAXPROCS(0) <= options.WorkerCount {
		runtime.GOMAXPROCS(options.WorkerCount + 1)
	}
	GrowDescriptorTable()
	e := &batchEngine{options: options}
	for index := range options.WorkerCount {
		w, err := newWorker(index, options)
		if err != nil {
			e.Close()
			return nil, err
		}
		e.workers = append(e.workers, w)
		e.goroutines.Go(w.run)
	}
	return e, nil
}

// GrowDescriptorTable enlarges the process's descriptor table in advance. Each time the
// kernel doubles it, the thread that opens a socket waits for an RCU grace period, which
// would stop forwarding for tens of milliseconds. A failure only leaves those pauses.
func GrowDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<16))-1); err == nil {
		unix.Close(descriptor)
	}
}

// isSegmentationSupported reports whether the kernel has UDP GSO (Linux 4.18). One
// without it would ignore the segment size and send a single large datagram.
func isSegmentationSupported() bool {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	_, err = unix.GetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// Listen opens one descriptor per worker. The kernel hashes each source to one of
// them, so a client's packets stay in order.
func (e *batchEngine) Listen(address netip.AddrPort, handler Handler) (Socket, error) {
	socket := &batchSocket{address: address, handler: handler}
	for _, w := range e.workers {
		if err := socket.addDescriptor(w, configureListener); err != nil {
			socket.Close()
			return nil, err
		}
	}
	return socket, nil
}

func (e *batchEngine) Bind(address netip.AddrPort, handler Handler) (Socket, error) {
	socket := &batchSocket{address: address, handler: handler}
	if err := socket.addDescriptor(e.workers[e.bindCount.Add(1)%uint32(len(e.workers))], nil); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

func (e *batchEngine) NewWriter() Writer { return newBatchWriter(0, maxBatchSize, e.options) }

func (e *batchEngine) Close() {
	for _, w := range e.workers {
		w.stop()
	}
	e.goroutines.Wait()
}

func configureListener(descriptor int) error {
	return os.NewSyscallError("setsockopt", errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, listenerBufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, listenerBufferSize),
	))
}

// batchSocket is one address, bound by one descriptor or by one per worker.
type batchSocket struct {
	address netip.AddrPort
	handler Handler

	// mutex is read-locked around each system call on a descriptor, so that Close
	// cannot free its number for another socket meanwhile. descriptors is nil once closed.
	mutex       sync.RWMutex
	descriptors []registration
}

// registration is a descriptor and the worker that reads it.
type registration struct {
	descriptor int
	worker     *worker
}

// addDescriptor binds one more descriptor. The first is configured only after it is
// bound: SO_REUSEPORT would let it share the port of another process unnoticed.
func (s *batchSocket) addDescriptor(w *worker, configure func(descriptor int) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor, err := unix.Socket(int(udpmessage.EncodeAddress(s.address).Family), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	isFirst := len(s.descriptors) == 0
	s.descriptors = append(s.descriptors, registration{descriptor, w})
	if !isFirst {
		err = configure(descriptor)
	}
	if err == nil {
		s.address, err = bindDescriptor(descriptor, s.address)
	}
	if err == nil && isFirst && configure != nil {
		err = configure(descriptor)
	}
	if err != nil {
		return err
	}
	return w.register(descriptor, s)
}

func (s *batchSocket) LocalAddr() netip.AddrPort { return s.address }

func (s *batchSocket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.descriptors {
		r.worker.unregister(r.descriptor)
		unix.Close(r.descriptor)
	}
	s.descriptors = nil
}

// transferMessages calls recvmmsg or sendmmsg, on a worker's own descriptor if there are several.
func (s *batchSocket) transferMessages(systemCall uintptr, workerIndex int, messages []udpmessage.Header) (int, unix.Errno) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.descriptors == nil {
		return 0, unix.EBADF
	}
	return udpmessage.TransferMessages(systemCall, s.descriptors[workerIndex%len(s.descriptors)].descriptor, messages)
}
