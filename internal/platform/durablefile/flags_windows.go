package durablefile

import (
	"os"

	"golang.org/x/sys/windows"
)

// Windows flushes a directory only through a handle with write access.
const directorySyncFlags = os.O_RDWR | windows.O_FILE_FLAG_BACKUP_SEMANTICS
