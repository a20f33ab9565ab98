//go:build unix

package subprocess

import "syscall"

// SetPaused stops or continues every thread of the child.
func (p *Process) SetPaused(paused bool) error {
	if paused {
		return p.command.Process.Signal(syscall.SIGSTOP)
	}
	return p.command.Process.Signal(syscall.SIGCONT)
}
