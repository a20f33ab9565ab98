//go:build linux

// Command sfu measures the CPU time and memory of one SFU for each viewer:
//
//	go run ./bench/sfu -calls 12
//
// The SFU runs alone on the first -sfu-cpus CPUs of the affinity mask, and the peers and the other nodes on the rest.
// It needs taskset. A viewer's cost includes its share of the technician's leg.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/platform/percentile"
)

const viewersPerCall = 7

var (
	callCount    = flag.Int("calls", 12, "number of calls, each with one technician and seven viewers")
	sfuCPUCount  = flag.Int("sfu-cpus", 1, "number of CPUs for the SFU")
	frameRate    = flag.Int("fps", 15, "frames per second")
	audioRate    = flag.Int("audio-packets", 15, "the technician's audio packets per second")
	isUnshaped   = flag.Bool("unshaped", false, "give every peer a lossless link of 1 Gbit/s and 1 ms")
	settlingTime = flag.Duration("settling-time", 12*time.Second, "time for the rates to rise after the last join")
	duration     = flag.Duration("duration", 10*time.Second, "duration of the measurement")
)

func main() {
	localcluster.NodeProgram.RunIfSelected()
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "bench-sfu")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	sfuCPUs, otherCPUs, err := divideCPUs()
	if err != nil {
		return err
	}
	// The nodes inherit this value.
	runtime.GOMAXPROCS(len(sfuCPUs))
	cluster, err := localcluster.Start(ctx, localcluster.Config{SignalingCount: 1, RelayCount: 1, SFUCount: 1, DataDirectory: directory})
	if err != nil {
		return err
	}
	defer cluster.Close()
	runtime.GOMAXPROCS(len(otherCPUs))
	if err := pinProcesses(ctx, cluster, sfuCPUs, otherCPUs); err != nil {
		return err
	}
	idle, err := cluster.SFUs[0].GetStats(ctx)
	if err != nil {
		return err
	}
	peers, err := startPeers(ctx, cluster, directory, len(otherCPUs))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, peers.close()) }()
	time.Sleep(*settlingTime)
	log.Printf("measuring process %d", idle.ProcessID)
	return measureCost(ctx, cluster.SFUs[0], peers, idle)
}

func measureCost(ctx context.Context, sfu *localcluster.Node, peers *peerSet, idle localcluster.Stats) error {
	peers.takeSample()
	before, beforeErr := sfu.GetStats(ctx)
	time.Sleep(*duration)
	after, afterErr := sfu.GetStats(ctx)
	sample := peers.takeSample()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	if len(sample.frameAges) == 0 {
		return errors.New("no viewer has decoded a frame")
	}
	viewerCount, seconds := float64(*callCount*viewersPerCall), duration.Seconds()
	cores := (after.CPUTime - before.CPUTime).Seconds() / seconds
	fmt.Printf("viewers=%.0f legs=%d kbit/s=%.0f fps=%.1f frame_age_p50=%v frame_age_p99=%v generator_lag_p99=%v\n",
		viewerCount, after.LegCount, float64(sample.decodedBytes)*8/1000/seconds/viewerCount, float64(len(sample.frameAges))/seconds/viewerCount,
		percentile.Compute(sample.frameAges, 50).Round(time.Millisecond), percentile.Compute(sample.frameAges, 99).Round(time.Millisecond), sample.lag)
	fmt.Printf("cores=%.3f kernel_cores=%.3f viewers/core=%.0f heap_kB/viewer=%.0f resident_kB/viewer=%.0f\n",
		cores, (after.SystemTime-before.SystemTime).Seconds()/seconds, viewerCount/cores,
		float64(after.LiveHeapBytes-idle.LiveHeapBytes)/1000/viewerCount, float64(after.ResidentBytes-idle.ResidentBytes)/1000/viewerCount)
	return nil
}

// divideCPUs splits the affinity mask.
func divideCPUs() (sfuCPUs, otherCPUs []string, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, nil, os.NewSyscallError("sched_getaffinity", err)
	}
	if *sfuCPUCount < 1 || *sfuCPUCount >= mask.Count() {
		return nil, nil, fmt.Errorf("-sfu-cpus is %d, expected 1 to %d", *sfuCPUCount, mask.Count()-1)
	}
	var cpus []string
	for cpu := 0; len(cpus) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus[:*sfuCPUCount], cpus[*sfuCPUCount:], nil
}

func pinProcesses(ctx context.Context, cluster *localcluster.Cluster, sfuCPUs, otherCPUs []string) error {
	cpusByProcess := map[int][]string{os.Getpid(): otherCPUs}
	for _, node := range cluster.ListAllNodes() {
		stats, err := node.GetStats(ctx)
		if err != nil {
			return err
		}
		if cpusByProcess[stats.ProcessID] = otherCPUs; node.IsSFU {
			cpusByProcess[stats.ProcessID] = sfuCPUs
		}
	}
	for processID, cpus := range cpusByProcess {
		output, err := exec.CommandContext(ctx, "taskset", "-apc", strings.Join(cpus, ","), strconv.Itoa(processID)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("taskset: %w: %s", err, output)
		}
	}
	return nil
}
