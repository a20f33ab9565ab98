package subprocess

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource consumption of one process.
type Usage struct {
	// CPUTime is user plus system time since the start.
	CPUTime, SystemTime time.Duration
	// RunQueueTime is how long its threads have been runnable without a CPU.
	RunQueueTime  time.Duration
	ResidentBytes int64
	Machine       MachineUsage
}

// MachineUsage is the time of all CPUs since the machine's start, in seconds.
type MachineUsage struct {
	// Total is the sum of the others and the idle time.
	Total, Busy, DiskWait float64
	// Stolen is the time in which the hypervisor ran something else.
	Stolen float64
}

// GetUsage returns the usage of the calling process, or zero on a system without /proc.
func GetUsage() Usage {
	usage, _ := ReadUsage(os.Getpid())
	return usage
}

// ReadUsage returns the usage of any process from /proc.
func ReadUsage(processID int) (Usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	convertTicks := func(tickCount uint) time.Duration {
		return time.Duration(procfs.ProcStat{UTime: tickCount}.CPUTime() * float64(time.Second))
	}
	return Usage{
		CPUTime: convertTicks(stat.UTime + stat.STime), SystemTime: convertTicks(stat.STime),
		RunQueueTime: readRunQueueTime(processID), ResidentBytes: int64(stat.ResidentMemory()), Machine: readMachineUsage(),
	}, nil
}

// readRunQueueTime returns 0 unless it can read the scheduler statistics of every thread.
func readRunQueueTime(processID int) (sum time.Duration) {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		if err != nil {
			return 0
		}
		sum += time.Duration(statistics.WaitingNanoseconds)
	}
	return sum
}

// readMachineUsage returns zero if /proc/stat is unreadable.
func readMachineUsage() MachineUsage {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineUsage{}
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return MachineUsage{Total: busy + cpu.Iowait + cpu.Steal + cpu.Idle, Busy: busy, DiskWait: cpu.Iowait, Stolen: cpu.Steal}
}
