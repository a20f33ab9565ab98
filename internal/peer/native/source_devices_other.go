//go:build !unix

package native

import "io/fs"

func getDeviceNumber(fs.FileInfo) any { return nil }
