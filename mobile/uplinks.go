package mobile

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/galewright/galewright/client"
)

var costs = map[string]client.UplinkCost{
	"unmetered": client.CostUnmetered, "backup": client.CostBackup, "metered": client.CostMetered,
}

// UplinkList holds network interfaces, the preferred one first. It is not safe for concurrent use.
type UplinkList struct{ uplinks []client.Uplink }

// NewUplinkList returns an empty list.
func NewUplinkList() *UplinkList { return &UplinkList{} }

// AddUplink appends an interface. addresses has at most one local address of each family, and resolvers
// its DNS servers, both separated by spaces. cost is "unmetered", "backup" or "metered".
func (l *UplinkList) AddUplink(name, addresses, resolvers, cost string) error {
	uplink := client.Uplink{Name: name}
	var addressErr, resolverErr, costErr error
	uplink.Addresses, addressErr = parseAddresses(addresses)
	uplink.Resolvers, resolverErr = parseAddresses(resolvers)
	uplink.Cost, costErr = parseCost(cost)
	if err := errors.Join(addressErr, resolverErr, costErr); err != nil {
		return fmt.Errorf("uplink %q: %w", name, err)
	}
	l.uplinks = append(l.uplinks, uplink)
	return nil
}

func (l *UplinkList) copyUplinks() *[]client.Uplink { return new(slices.Clone(l.uplinks)) }

func parseAddresses(text string) (addresses []netip.Addr, err error) {
	for word := range strings.FieldsSeq(text) {
		address, err := netip.ParseAddr(word)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func parseCost(name string) (client.UplinkCost, error) {
	cost, isKnown := costs[strings.ToLower(name)]
	if !isKnown {
		return cost, fmt.Errorf(`the cost is %q, expected "unmetered", "backup" or "metered"`, name)
	}
	return cost, nil
}

// SetUplinks replaces Config.Uplinks with a copy of list. Call it whenever the system reports a change of its networks.
func (s *Session) SetUplinks(list *UplinkList) error {
	if list == nil || s.uplinks.Load() == nil {
		return errors.New("SetUplinks requires a list, and a session that was connected with Config.Uplinks")
	}
	s.uplinks.Store(list.copyUplinks())
	return nil
}

// SetUplinkCost overrides the cost of one uplink, which need not exist yet.
func (s *Session) SetUplinkCost(name, cost string) error {
	parsed, err := parseCost(cost)
	if err == nil {
		s.session.SetUplinkCost(name, parsed)
	}
	return err
}

// SetMeteredFilesAllowed replaces Config.AllowMeteredFiles.
func (s *Session) SetMeteredFilesAllowed(allowed bool) { s.session.SetMeteredFilesAllowed(allowed) }

// SocketBinder ties each new socket to the network with the address localAddress. It must not close the descriptor.
type SocketBinder interface {
	BindSocket(descriptor int32, localAddress string) error
}

func adaptBinder(binder SocketBinder) func(uintptr, netip.Addr) error {
	if binder == nil {
		return nil
	}
	return func(descriptor uintptr, local netip.Addr) error {
		return binder.BindSocket(int32(descriptor), local.String())
	}
}
