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
	ResidentBytes       int64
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
		ResidentBytes: int64(stat.ResidentMemory()),
	}, nil
}
