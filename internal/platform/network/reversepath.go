package network

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ReversePathAdvice explains an uplink for which [HasStrictReversePathFilter] is true.
const ReversePathAdvice = "Strict reverse-path filtering drops the replies on a second uplink. " +
	"Run: sysctl -w net.ipv4.conf.all.rp_filter=2"

// HasStrictReversePathFilter reports whether Linux drops a packet that arrives on device unless its routes to the
// sender use that device. No socket option exempts a process. Linux applies the higher of two values.
func HasStrictReversePathFilter(device string) bool {
	var modes []string
	for _, scope := range []string{"all", device} {
		mode, _ := os.ReadFile(filepath.Join("/proc/sys/net/ipv4/conf", scope, "rp_filter"))
		modes = append(modes, strings.TrimSpace(string(mode)))
	}
	return slices.Max(modes) == "1"
}
