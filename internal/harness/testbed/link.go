//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketSize = 1500
	// maxPacketCount holds the packets in flight of 200 Mbit/s at a delay of 300 ms.
	maxPacketCount = 8192
)

// linkOptions apply to each direction. Index 0 is the direction that enters the link at Devices[0].
type linkOptions struct {
	Devices   [2]string
	DelayMs   int
	LossRatio float64
	Seed      uint64
	// Bitrate is in bits per second. The drop-tail queue holds what it sends in QueueMs.
	Bitrate, QueueMs float64
	// TraceFiles are Mahimahi traces. In a direction that has one, Bitrate only sizes the queue.
	TraceFiles [2]string
	timetable
}

type link struct {
	linkOptions
	isDown atomic.Bool
	// getStartTime returns the time of its first call, at which the timetable starts.
	getStartTime func() time.Time
}

type delayedPacket struct {
	data  []byte
	dueAt time.Time
}

func startLink(argument string) (err error) {
	l := link{getStartTime: sync.OnceValue(time.Now)}
	if err := json.Unmarshal([]byte(argument), &l.linkOptions); err != nil {
		return err
	}
	var devices [2]*os.File
	for index, name := range l.Devices {
		if devices[index], err = createDevice(name); err != nil {
			return fmt.Errorf("create TUN device %s: %w", name, err)
		}
	}
	for direction, source := range devices {
		queue, err := newBottleneck(l.linkOptions, direction)
		if err != nil {
			return err
		}
		packets := make(chan delayedPacket, maxPacketCount)
		go l.shapePackets(direction, source, queue, packets)
		go deliverPackets(packets, devices[1-direction])
	}
	handleCommand = func(command string) { l.isDown.Store(command == "down") }
	return nil
}

func createDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

func (l *link) shapePackets(direction int, source *os.File, queue *bottleneck, packets chan<- delayedPacket) {
	defer close(packets)
	random := rand.New(rand.NewPCG(l.Seed, uint64(direction)))
	for {
		buffer := make([]byte, maxPacketSize)
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		if l.isDown.Load() || random.Float64() < l.LossRatio {
			continue
		}
		queue.startedAt = l.getStartTime()
		elapsed := time.Since(queue.startedAt)
		if getRemainingTime(l.Outages[direction], elapsed) > 0 {
			continue
		}
		delay := time.Duration(l.DelayMs)*time.Millisecond + l.getJitter(l.Seed+uint64(direction), elapsed)
		if departure, accepted := queue.enqueuePacket(time.Now(), length); accepted {
			packets <- delayedPacket{buffer[:length], departure.Add(delay)}
		}
	}
}

func deliverPackets(packets <-chan delayedPacket, destination *os.File) {
	for packet := range packets {
		time.Sleep(time.Until(packet.dueAt))
		// A device that is down loses the packet.
		_, _ = destination.Write(packet.data)
	}
}
