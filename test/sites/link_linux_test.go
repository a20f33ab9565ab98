package sites

import (
	"bytes"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/virtualtime"
)

// shapedLink joins two TUN devices through the link model, whose virtual time it keeps equal to the real time.
type shapedLink struct {
	startedAt time.Time

	// mutex guards the fields below.
	mutex     sync.Mutex
	scheduler *virtualtime.Scheduler
	timer     *time.Timer
	// directions[i] carries what the device with index i sends.
	directions [2]*linkmodel.Link
	stunBytes  [2]int
}

func newShapedLink(t *testing.T, deviceNames [2]string, properties linkmodel.Properties) *shapedLink {
	l := &shapedLink{startedAt: time.Now(), scheduler: virtualtime.NewScheduler(1)}
	l.timer = time.AfterFunc(time.Hour, func() { l.runNow(func() {}) })
	devices := [2]*os.File{openTUN(t, deviceNames[0]), openTUN(t, deviceNames[1])}
	for index := range devices {
		l.directions[index] = linkmodel.NewLink(l.scheduler, properties)
		go l.forwardPackets(index, devices[index], devices[1-index])
	}
	return l
}

func openTUN(t *testing.T, name string) *os.File {
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { _ = device.Close() })
	return device
}

// runNow delivers the packets that are due, and calls action with the mutex held.
func (l *shapedLink) runNow(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scheduler.RunFor(time.Since(l.startedAt) - l.scheduler.Now())
	action()
	l.timer.Reset(l.scheduler.GetNextDue() - l.scheduler.Now())
}

func (l *shapedLink) forwardPackets(index int, source, destination *os.File) {
	const ipv4UDPHeaderSize = 28
	for buffer := make([]byte, 1500); ; {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		packet := bytes.Clone(buffer[:length])
		l.runNow(func() {
			if stun.IsMessage(packet[min(ipv4UDPHeaderSize, length):]) {
				l.stunBytes[index] += length
			}
			l.directions[index].SendPacket(length, func() { _, _ = destination.Write(packet) })
		})
	}
}

// changeProperties applies change to both directions. No ICMP message reveals it.
func (l *shapedLink) changeProperties(change func(*linkmodel.Properties)) {
	l.runNow(func() {
		for _, direction := range l.directions {
			direction.ChangeProperties(change)
		}
	})
}

func (l *shapedLink) setDown(isDown bool) {
	l.runNow(func() {
		for _, direction := range l.directions {
			direction.SetDown(isDown)
		}
	})
}

// getSentBytes counts what the first device has sent.
func (l *shapedLink) getSentBytes() (count int) {
	l.runNow(func() { count = l.directions[0].GetCounters().SentBytes })
	return count
}

// getSTUNBytes counts the IPv4 packets with STUN messages, in the direction that has more.
func (l *shapedLink) getSTUNBytes() (count int) {
	l.runNow(func() { count = max(l.stunBytes[0], l.stunBytes[1]) })
	return count
}
