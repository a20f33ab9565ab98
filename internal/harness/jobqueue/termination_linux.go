package main

import (
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// cleanupTimeout is the time between SIGTERM and SIGKILL, in which a test deletes its network namespaces.
const cleanupTimeout = 15 * time.Second

// terminateJob ends the process group of leaderID, and then its descendants in other groups, such as browsers.
func terminateJob(leaderID int) error {
	parentIDs := readParentIDs()
	processIDs := []int{leaderID}
	for index := 0; index < len(processIDs); index++ {
		for id, parentID := range parentIDs {
			if parentID == processIDs[index] {
				processIDs = append(processIDs, id)
			}
		}
	}
	if err := syscall.Kill(-leaderID, syscall.SIGTERM); err != nil {
		return os.ErrProcessDone
	}
	for deadline := time.Now().Add(cleanupTimeout); len(processIDs) > 0 && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		parentIDs = readParentIDs()
		processIDs = slices.DeleteFunc(processIDs, func(id int) bool {
			_, isRunning := parentIDs[id]
			return !isRunning
		})
	}
	for _, id := range processIDs {
		_ = syscall.Kill(id, syscall.SIGKILL) // It fails only if the process has exited.
	}
	return nil
}

// readParentIDs returns the parent of each process that has not exited.
func readParentIDs() map[int]int {
	parentIDs := map[int]int{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.State != "Z" {
			parentIDs[stat.PID] = stat.PPID
		}
	}
	return parentIDs
}
