//go:build !windows

package durablefile

import "os"

const directorySyncFlags = os.O_RDONLY
