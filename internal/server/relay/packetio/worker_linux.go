package packetio

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/platform/udpmessage"
)

const (
	// moderationInterval is the shortest time between two rounds, like a NIC's interrupt
	// moderation. A wakeup costs more than a packet, and the packets of one video frame
	// must be read together to leave as one GSO message. Timer slack adds 50 µs.
	moderationInterval = 300 * time.Microsecond
	// yieldInterval is below the 10 ms after which the Go runtime treats a goroutine as
	// stuck. Its monitor thread would then poll every 20 µs, which costs 5% of a core.
	yieldInterval = 5 * time.Millisecond
	// maxEvents is the number of ready sockets that one round serves.
	maxEvents = 2048
	// maxPacketsPerSocket keeps one flooded socket from starving the others. It is about
	// what a listener's buffer holds, since the listener receives as much as all the others.
	maxPacketsPerSocket = 4096
)

// worker reads the sockets of one edge-triggered epoll instance.
type worker struct {
	index   int
	options Options
	epoll   int
	// Closing stopPipe[1] makes stopPipe[0] readable, which ends run.
	stopPipe [2]int
	writer   *batchWriter

	headers []udpmessage.Header
	vectors [maxBatchSize]unix.Iovec
	sources [maxBatchSize]udpmessage.Address
	buffers *[maxBatchSize][MaxPacketSize]byte

	mutex   sync.Mutex // protects sockets
	sockets map[int]*batchSocket
}

func newWorker(index int, options Options) (*worker, error) {
	w := &worker{
		index:   index,
		options: options,
		writer:  newBatchWriter(index, maxEvents, options),
		buffers: new([maxBatchSize][MaxPacketSize]byte),
		sockets: map[int]*batchSocket{},
	}
	// Growing would copy megabytes just when the worker is behind. Unused pages cost nothing.
	w.writer.data = make([]byte, 0, maxBufferedBytes+2*MaxPacketSize)
	for slot := range options.getBatchSize() {
		w.vectors[slot] = udpmessage.NewVector(w.buffers[slot][:])
		w.headers = append(w.headers, udpmessage.NewHeader(&w.sources[slot], w.vectors[slot:slot+1]))
	}
	var err error
	if w.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.Pipe2(w.stopPipe[:], unix.O_CLOEXEC); err != nil {
		unix.Close(w.epoll)
		return nil, os.NewSyscallError("pipe2", err)
	}
	if err := w.register(w.stopPipe[0], nil); err != nil {
		w.stop()
		w.closeDescriptors()
		return nil, err
	}
	return w, nil
}

func (w *worker) stop() { unix.Close(w.stopPipe[1]) }

func (w *worker) closeDescriptors() {
	unix.Close(w.stopPipe[0])
	unix.Close(w.epoll)
}

func (w *worker) register(descriptor int, socket *batchSocket) error {
	w.mutex.Lock()
	w.sockets[descriptor] = socket
	w.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// unregister precedes closing descriptor, which removes it from the epoll instance.
// A pending event may then hit a new socket with the same number, as an empty read.
func (w *worker) unregister(descriptor int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.sockets, descriptor)
}

// run serves rounds until stop is called. A round reads all ready sockets and then
// flushes, so the further behind a worker is, the more packets it coalesces.
func (w *worker) run() {
	defer w.closeDescriptors()
	events := make([]unix.EpollEvent, maxEvents)
	for yieldedAt := time.Now(); ; {
		idleAt := time.Now()
		eventCount, err := unix.EpollWait(w.epoll, events, -1)
		if err != nil {
			continue // EINTR
		}
		start := time.Now()
		for _, event := range events[:eventCount] {
			if int(event.Fd) == w.stopPipe[0] {
				return
			}
			w.readSocket(int(event.Fd))
		}
		w.writer.Flush()
		if start.Sub(idleAt) > moderationInterval {
			continue // On a nearly idle relay, a pause would only add a wakeup.
		}
		if start.Sub(yieldedAt) > yieldInterval {
			runtime.Gosched()
			yieldedAt = start
		}
		if remaining := moderationInterval - time.Since(start); remaining > 0 && !w.options.DisableModeration {
			duration := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&duration, nil) // Go's timers would round up to 1 ms.
		}
	}
}

// readSocket handles the queued packets of one descriptor. A short batch shows that
// the queue is empty, which saves the system call that would return EAGAIN.
func (w *worker) readSocket(descriptor int) {
	w.mutex.Lock()
	socket := w.sockets[descriptor]
	w.mutex.Unlock()
	if socket == nil {
		return
	}
	for range maxPacketsPerSocket / len(w.headers) {
		count, _ := socket.transferMessages(unix.SYS_RECVMMSG, w.index, w.headers)
		for slot := range count {
			header := &w.headers[slot]
			header.Namelen = unix.SizeofSockaddrInet6
			if header.Flags&unix.MSG_TRUNC == 0 {
				socket.handler(Packet{Data: w.buffers[slot][:header.Length], Source: w.sources[slot].Decode(), Socket: socket}, w.writer)
			}
		}
		hasMore := count == len(w.headers)
		w.writer.flushIfLarge(hasMore)
		if !hasMore {
			return
		}
	}
	// Packets remain, and no new edge may come. Modifying the registration raises one.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)}
	_ = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_MOD, descriptor, &event) // It fails if the socket was closed.
}
