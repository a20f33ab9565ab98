//go:build !unix

package signaling

import "math"

func getDescriptorLimit() int { return math.MaxInt32 }
