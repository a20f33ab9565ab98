//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketSize = 1500
	// maxPacketCount holds the packets in flight of 200 Mbit/s at a delay of 300 ms.
	maxPacketCount = 8192
)

// linkOptions apply to each direction.
type linkOptions struct {
	Devices   [2]string
	DelayMs   int
	LossRatio float64
	// Bitrate is in bits per second. QueueMs is the longest wait in the drop-tail queue.
	Bitrate float64
	QueueMs int
}

type delayedPacket struct {
	data  []byte
	dueAt time.Time
}

func startLink(argument string) (err error) {
	var options linkOptions
	if err := json.Unmarshal([]byte(argument), &options); err != nil {
		return err
	}
	var devices [2]*os.File
	for index, name := range options.Devices {
		if devices[index], err = createDevice(name); err != nil {
			return fmt.Errorf("create TUN device %s: %w", name, err)
		}
	}
	for index, source := range devices {
		packets := make(chan delayedPacket, maxPacketCount)
		go options.shapePackets(source, packets)
		go deliverPackets(packets, devices[1-index])
	}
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

func (o linkOptions) shapePackets(source *os.File, packets chan<- delayedPacket) {
	defer close(packets)
	var idleAt time.Time
	for {
		buffer := make([]byte, maxPacketSize)
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		now := time.Now()
		queueDelay := max(idleAt.Sub(now), 0)
		if queueDelay > time.Duration(o.QueueMs)*time.Millisecond || rand.Float64() < o.LossRatio {
			continue
		}
		idleAt = now.Add(queueDelay + time.Duration(float64(8*length)/o.Bitrate*float64(time.Second)))
		packets <- delayedPacket{buffer[:length], idleAt.Add(time.Duration(o.DelayMs) * time.Millisecond)}
	}
}

func deliverPackets(packets <-chan delayedPacket, destination *os.File) {
	for packet := range packets {
		time.Sleep(time.Until(packet.dueAt))
		// A device that is down loses the packet.
		_, _ = destination.Write(packet.data)
	}
}
