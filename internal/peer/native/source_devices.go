package native

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// sourceDevices tells a source whose disk is unmounted from one that was deleted.
type sourceDevices struct {
	// byDirectory holds the device number that each directory had when a source was last opened in it.
	byDirectory sync.Map
}

// recordSource uses the directory, because on an overlay a file can have another device number.
func (d *sourceDevices) recordSource(locator string) {
	if !filepath.IsAbs(locator) {
		return
	}
	if status, err := os.Stat(filepath.Dir(locator)); err == nil && getDeviceNumber(status) != nil {
		d.byDirectory.Store(filepath.Dir(locator), getDeviceNumber(status))
	}
}

// checkMissing replaces fs.ErrNotExist with a temporary error if the nearest existing parent of locator is on another device.
func (d *sourceDevices) checkMissing(locator string, openErr error) error {
	device, isKnown := d.byDirectory.Load(filepath.Dir(locator))
	if !isKnown || !errors.Is(openErr, fs.ErrNotExist) {
		return openErr
	}
	for path := locator; path != filepath.Dir(path); path = filepath.Dir(path) {
		if status, err := os.Stat(filepath.Dir(path)); err == nil {
			if getDeviceNumber(status) == device {
				return openErr
			}
			break
		}
	}
	return fmt.Errorf("the file system of %q is not mounted", locator)
}
