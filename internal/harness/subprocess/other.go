//go:build !unix

package subprocess

import (
	"errors"
	"fmt"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return nil }

// SetPaused fails: this operating system has no signal that stops a process.
func (*Process) SetPaused(bool) error {
	return fmt.Errorf("subprocess: pause a process: %w", errors.ErrUnsupported)
}
