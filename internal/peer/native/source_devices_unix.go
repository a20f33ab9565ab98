//go:build unix

package native

import (
	"io/fs"
	"syscall"
)

// getDeviceNumber returns a value of the platform's type, or nil if status is not that of a host file.
func getDeviceNumber(status fs.FileInfo) any {
	if system, isHostFile := status.Sys().(*syscall.Stat_t); isHostFile {
		return system.Dev
	}
	return nil
}
