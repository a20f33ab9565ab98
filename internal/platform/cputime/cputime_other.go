//go:build !unix

package cputime

import "time"

// IsSupported is true where the system reports CPU time.
const IsSupported = false

// readTotal returns 0.
func readTotal() time.Duration { return 0 }
