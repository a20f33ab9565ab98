//go:build !linux && !windows

package network

import "net"

// readLinkTypes returns the type of each device by its index. The tunnels of macOS and the BSDs are point-to-point links.
func readLinkTypes(interfaces []net.Interface) map[int]linkType {
	links := map[int]linkType{}
	for _, systemInterface := range interfaces {
		if systemInterface.Flags&net.FlagPointToPoint != 0 {
			links[systemInterface.Index] = linkTunnel
		}
	}
	return links
}
