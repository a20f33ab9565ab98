package bulkflow_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/bulkflow"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/virtualtime"
)

var usesKernel = flag.Bool("kernel", false, "compare the models with this kernel; run it as root under unshare -n")

const serverPort = 5000

// openReflector returns a TUN device. Its packets return with their addresses exchanged,
// so that a connection to 10.0.subnet.2 reaches a listener on 10.0.subnet.1 through it.
func openReflector(t *testing.T, subnet int) *os.File {
	name := fmt.Sprint("bulk", subnet)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	require.NoError(t, exec.Command("ip", "address", "add", fmt.Sprintf("10.0.%d.1/24", subnet), "dev", name).Run())
	require.NoError(t, exec.Command("ip", "link", "set", name, "up").Run())
	device := os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { device.Close() })
	return device
}

// startKernelFlow returns the count of the bytes that the receiver has read.
func startKernelFlow(t *testing.T, listener net.Listener, subnet int, algorithm bulkflow.Algorithm) *atomic.Int64 {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			assert.NoError(t, unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(algorithm)))
		})
	}}
	sender, err := dialer.Dial("tcp", fmt.Sprintf("10.0.%d.2:%d", subnet, serverPort))
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { sender.Close(); receiver.Close() })
	var size atomic.Int64
	go func() {
		for chunk, err := make([]byte, 1<<16), error(nil); err == nil; {
			_, err = sender.Write(chunk)
		}
	}()
	go func() {
		for count, err := int64(0), error(nil); err == nil; size.Add(count) {
			count, err = io.CopyN(io.Discard, receiver, bulkflow.PacketSize)
		}
	}()
	return &size
}

// measureKernel is measureModel for the kernel's TCP, through the same link model on the real clock.
func measureKernel(t *testing.T, subnet int, test contest) outcome {
	device, scheduler := openReflector(t, subnet), virtualtime.NewScheduler(1)
	up, down := test.buildLinks(scheduler)
	var mutex sync.Mutex
	start := time.Now()
	runNow := func(action func()) {
		mutex.Lock()
		defer mutex.Unlock()
		scheduler.RunFor(time.Since(start) - scheduler.Now())
		action()
	}
	go func() {
		for {
			packet := make([]byte, bulkflow.PacketSize)
			size, err := device.Read(packet)
			if err != nil {
				return
			}
			packet[15], packet[19] = packet[19], packet[15]
			link := map[bool]*linkmodel.Link{true: up, false: down}[binary.BigEndian.Uint16(packet[22:]) == serverPort]
			runNow(func() { link.SendPacket(size, func() { _, _ = device.Write(packet[:size]) }) })
		}
	}()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond / 2) {
			runNow(func() {})
		}
	}()
	listener, err := net.Listen("tcp", fmt.Sprintf("10.0.%d.1:%d", subnet, serverPort))
	require.NoError(t, err)
	defer listener.Close()
	var getSizes []func() int
	for _, algorithm := range test.algorithms {
		size := startKernelFlow(t, listener, subnet, algorithm)
		getSizes = append(getSizes, func() int { return int(size.Load()) })
	}
	return measureOutcome(getSizes, time.Sleep, func() (delay time.Duration) {
		runNow(func() { delay = up.GetQueueDelay() })
		return delay
	})
}

func TestModelsMatchTheKernel(t *testing.T) {
	if !*usesKernel {
		t.Skip("-kernel is not set")
	}
	for index, test := range contests {
		t.Run(fmt.Sprint(test.algorithms, test.roundTrip, test.queueTime), func(t *testing.T) {
			t.Parallel()
			modelled, measured := measureModel(test), measureKernel(t, index, test)
			t.Logf("model %+v, kernel %+v", modelled, measured)
			requireSimilarOutcome(t, test, measured, modelled)
		})
	}
}
