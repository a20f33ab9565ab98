package filecopy

import (
	"fmt"
	"net"
	"strings"

	"github.com/galewright/galewright/client"
)

// ParseUplinkCosts parses entries such as "wwan0=metered".
func ParseUplinkCosts(entries []string) (map[string]client.UplinkCost, error) {
	costs := map[string]client.UplinkCost{}
	for _, entry := range entries {
		uplink, costName, found := strings.Cut(entry, "=")
		if uplink = strings.TrimSpace(uplink); !found || uplink == "" {
			return nil, fmt.Errorf("%q, expected INTERFACE=COST", entry)
		}
		cost, err := client.ParseUplinkCost(strings.TrimSpace(costName))
		if err != nil {
			return nil, err
		}
		costs[uplink] = cost
	}
	return costs, nil
}

// warnOfAbsentUplinks reveals a misspelled name. It is not an error, because a modem may attach later.
func warnOfAbsentUplinks(config Config) {
	for uplink := range config.UplinkCosts {
		if _, err := net.InterfaceByName(uplink); err != nil {
			fmt.Fprintf(config.Progress, "warning: no interface is named %q; its cost applies if it appears\n", uplink)
		}
	}
}
