package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// queueProbeInterval separates the packets that sample a queue. They use under 10 kbit/s.
const queueProbeInterval = 31 * time.Millisecond

var errNoSamples = errors.New("no delay was measured")

func getPercentile(values []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(values))[len(values)*percent/100].Round(time.Millisecond)
}

// measureFrameDelay compares video beside a file with video alone on an equal link.
func measureFrameDelay(b *testbed) (string, error) {
	alone, err := b.connectCall(true)
	if err != nil {
		return "", err
	}
	beside, err := b.connectCall(true)
	if err != nil {
		return "", err
	}
	if err := beside.sendFiles(1, endlessFileSize); err != nil {
		return "", err
	}
	time.Sleep(warmUpTime)
	alone.video.takeDelays()
	beside.video.takeDelays()
	rate := measureRates(3*measurementTime, beside.getSavedSize)[0]
	aloneDelays, besideDelays := alone.video.takeDelays(), beside.video.takeDelays()
	if min(len(aloneDelays), len(besideDelays)) == 0 {
		return "", errNoSamples
	}
	return fmt.Sprintf("%v more, frames %s, file %s", getPercentile(besideDelays, 95)-getPercentile(aloneDelays, 95),
		formatPercent(float64(len(besideDelays))/float64(len(aloneDelays))), formatPercent(rate/b.getCapacity())), nil
}

func measureFairness(b *testbed) (string, error) {
	stopSampling, err := b.sampleUplinkDelay()
	if err != nil {
		return "", err
	}
	time.Sleep(2 * time.Second)
	idleDelays := stopSampling()
	uploads, err := b.startUploads(fairnessSessionCount, endlessFileSize/4, 2*time.Second)
	if err != nil {
		return "", err
	}
	var counters []func() int64
	for _, upload := range uploads {
		counters = append(counters, upload.getSavedSize)
	}
	time.Sleep(warmUpTime)
	if stopSampling, err = b.sampleUplinkDelay(); err != nil {
		return "", err
	}
	var sum, squareSum float64
	for _, rate := range measureRates(measurementTime, counters...) {
		sum, squareSum = sum+rate, squareSum+rate*rate
	}
	delays := stopSampling()
	if min(len(idleDelays), len(delays)) == 0 {
		return "", errNoSamples
	}
	return fmt.Sprintf(
		"Jain %.3f, p5 queue %v",
		sum*sum/(fairnessSessionCount*squareSum),
		getPercentile(delays, 5)-getPercentile(idleDelays, 5),
	), nil
}

// sampleUplinkDelay sends small packets through the first site's uplink until stop returns their delays.
func (b *testbed) sampleUplinkDelay() (stop func() []time.Duration, err error) {
	sender, err := listenBehindShaper(b.shaper.NewHost(0, scenario.Field))
	if err != nil {
		return nil, err
	}
	observer, err := listenOnLoopback()
	if err != nil {
		return nil, err
	}
	go func() {
		for err := error(nil); err == nil; time.Sleep(queueProbeInterval) {
			_, err = sender.WriteTo(
				binary.BigEndian.AppendUint64(nil, uint64(time.Since(b.startedAt))),
				observer.LocalAddr(),
			)
		}
	}()
	result := make(chan []time.Duration)
	go func() {
		var delays []time.Duration
		for packet := make([]byte, 8); ; {
			if _, err := observer.Read(packet); err != nil {
				result <- delays
				return
			}
			delays = append(delays, time.Since(b.startedAt)-time.Duration(binary.BigEndian.Uint64(packet)))
		}
	}()
	return func() []time.Duration {
		sender.Close()
		observer.Close()
		return <-result
	}, nil
}

// measureCompetitor adds a stock data channel, whose congestion control is Reno's, to a busy uplink.
func measureCompetitor(b *testbed) (string, error) {
	uploads, err := b.startUploads(1, endlessFileSize, warmUpTime/2)
	if err != nil {
		return "", err
	}
	competitor, err := b.connectStockChannel()
	if err != nil {
		return "", err
	}
	err = competitor.sendFiles(1, endlessFileSize)
	rates := measureRates(2*measurementTime, uploads[0].getSavedSize, competitor.getReceivedSize)
	return fmt.Sprintf(
		"takes %s, leaves %s",
		formatPercent(rates[0]/b.getCapacity()),
		formatPercent(rates[1]/b.getCapacity()),
	), err
}
