//go:build unix && !linux

package subprocess

import "syscall"

// newProcessAttributes gives the child its own process group, so that only the
// parent receives the terminal's interrupt. If the parent dies while the child is
// paused, the group is orphaned, and the kernel ends the child with SIGHUP.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
