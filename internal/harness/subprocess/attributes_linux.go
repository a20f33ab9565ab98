package subprocess

import "syscall"

// newProcessAttributes gives the child its own process group, so that only the
// parent receives the terminal's interrupt. The parent-death signal ends a
// paused child, which cannot see its standard input close.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
