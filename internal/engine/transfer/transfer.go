// Package transfer moves files between two peers as unreliable datagrams.
package transfer

import "time"

// DiskTimeout is how long a transfer's disk operations may keep failing before
// the transfer fails. It leaves a user time to free space or reattach a drive.
const DiskTimeout = 10 * time.Minute
