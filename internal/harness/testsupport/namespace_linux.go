package testsupport

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// RunInNamespaces builds galewright into a temporary directory, and runs the result of newCommand as root in
// new user and network namespaces, and in those of cloneFlags.
func RunInNamespaces(cloneFlags uintptr, newCommand func(directory string) *exec.Cmd) error {
	directory, err := os.MkdirTemp("", "galewright-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	build := exec.Command("go", "build", "-o", directory, "github.com/galewright/galewright/cmd/galewright")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	command := newCommand(directory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | cloneFlags,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command.Run()
}
