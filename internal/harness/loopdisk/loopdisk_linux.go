package loopdisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// shutdownRequest and noLogFlush are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
const shutdownRequest, noLogFlush = 0x8004587d, 2

// Disk is a mounted image.
type Disk struct {
	Directory string
	imagePath string
}

// Mount returns an empty disk, which is unmounted when the test ends. It skips the test without root or loop devices.
func Mount(t testing.TB) *Disk {
	t.Helper()
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and loop devices")
	}
	imagePath := filepath.Join(t.TempDir(), "image")
	runCommand(t, "mkfs.ext4", "-q", imagePath, "16M")
	return mountImage(t, imagePath)
}

// LosePower stops d without a flush, and returns what the next boot would find, in another directory.
func (d *Disk) LosePower(t testing.TB) *Disk {
	t.Helper()
	root, err := os.Open(d.Directory)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush))
	// The stopped file system may still have open files, so its own image cannot be mounted again.
	copyPath := filepath.Join(t.TempDir(), "image")
	runCommand(t, "cp", d.imagePath, copyPath)
	return mountImage(t, copyPath)
}

func mountImage(t testing.TB, imagePath string) *Disk {
	d := &Disk{Directory: t.TempDir(), imagePath: imagePath}
	runCommand(t, "mount", "-o", "loop", imagePath, d.Directory)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(d.Directory, unix.MNT_DETACH)) })
	return d
}

func runCommand(t testing.TB, name string, args ...string) {
	t.Helper()
	output, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}
