package wire

import (
	"fmt"
	"slices"
	"strings"
)

// UplinkCost states what a peer may send through one network interface. A higher value is more restrictive.
type UplinkCost uint8

// Uplink costs.
const (
	// CostUnmetered carries everything.
	CostUnmetered UplinkCost = iota
	// CostBackup carries what the unmetered uplinks fail to deliver in time, and files only while they carry none
	// or have fallen from at least 360 to under 180 kbit/s.
	CostBackup
	// CostMetered is like CostBackup, but carries files only with the user's permission.
	CostMetered
)

var uplinkCostNames = []string{"unmetered", "backup", "metered"}

func (c UplinkCost) String() string { return uplinkCostNames[min(c, CostMetered)] }

// ParseUplinkCost reverses UplinkCost.String, in any letter case.
func ParseUplinkCost(name string) (UplinkCost, error) {
	index := slices.Index(uplinkCostNames, strings.ToLower(name))
	if index < 0 {
		return 0, fmt.Errorf("uplink cost %q, expected one of %s", name, strings.Join(uplinkCostNames, ", "))
	}
	return UplinkCost(index), nil
}
