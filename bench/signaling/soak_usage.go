package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

const (
	// samplesPerMinute averages out garbage collection and log compaction.
	samplesPerMinute = 60
	// maxGrowth is the permitted relative increase from the second to the last third of a run.
	maxGrowth = 0.03
)

var resourceNames = [...]string{"resident", "live heap", "disk"}

// nodeUsage holds megabytes, in the order of resourceNames.
type nodeUsage [len(resourceNames)]float64

// usageHistory holds mean usages, indexed by minute and then by node.
type usageHistory [][]nodeUsage

// recordMinute samples the nodes for a minute and appends their means.
func (h *usageHistory) recordMinute(ctx context.Context, nodes []*localcluster.Node, dataDirectory string) error {
	means := make([]nodeUsage, len(nodes))
	ticks := time.Tick(time.Minute / samplesPerMinute)
	for range samplesPerMinute {
		<-ticks
		for index, node := range nodes {
			stats, statsErr := node.GetStats(ctx)
			diskBytes, diskErr := sumFileSizes(filepath.Join(dataDirectory, node.Name))
			if err := errors.Join(statsErr, diskErr); err != nil {
				return err
			}
			for resource, byteCount := range [...]int64{stats.ResidentBytes, stats.LiveHeapBytes, diskBytes} {
				means[index][resource] += float64(byteCount) / 1e6 / samplesPerMinute
			}
		}
	}
	*h = append(*h, means)
	return nil
}

func sumFileSizes(directory string) (byteCount int64, err error) {
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		} else if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil // A compaction deleted the file.
		}
		return err
	})
	return byteCount, err
}

func (h usageHistory) computeMean(node, resource int) (mean float64) {
	for _, usages := range h {
		mean += usages[node][resource] / float64(len(h))
	}
	return mean
}

// formatMeans lists the mean of each resource on each node.
func (h usageHistory) formatMeans() string {
	var parts []string
	for resource, name := range resourceNames {
		var means []float64
		for node := range h[0] {
			means = append(means, h.computeMean(node, resource))
		}
		parts = append(parts, fmt.Sprintf("%s %.1f MB", name, means))
	}
	return strings.Join(parts, ", ")
}

// checkGrowth compares the last third of the run with the second. The first is the warm-up.
func (h usageHistory) checkGrowth() (err error) {
	minuteCount := len(h) / 3
	middle, last := h[len(h)-2*minuteCount:len(h)-minuteCount], h[len(h)-minuteCount:]
	fmt.Printf("second third: %s\nlast third:   %s\n", middle.formatMeans(), last.formatMeans())
	for resource, name := range resourceNames {
		for node := range h[0] {
			before, after := middle.computeMean(node, resource), last.computeMean(node, resource)
			if after > before*(1+maxGrowth) {
				err = errors.Join(
					err,
					fmt.Errorf(
						"node %d: %s grew from %.1f to %.1f MB, limit %v%%",
						node+1, name, before, after, 100*maxGrowth),
				)
			}
		}
	}
	return err
}
