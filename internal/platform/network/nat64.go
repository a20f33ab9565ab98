package network

import (
	"context"
	"net/netip"
	"slices"
)

// nat64DiscoveryName has only the IPv4 addresses nat64DiscoveryAddresses, so
// an IPv6 answer reveals the translator's prefix (RFC 7050).
const nat64DiscoveryName = "ipv4only.arpa."

var nat64DiscoveryAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}

// appendNAT64Addresses waits for the prefix only if no uplink could use addresses as they are.
func (a *Access) appendNAT64Addresses(ctx context.Context, addresses []netip.Addr) []netip.Addr {
	if slices.ContainsFunc(addresses, netip.Addr.Is6) || !addresses[0].IsGlobalUnicast() {
		return addresses
	}
	uplinks := a.ListInternetUplinks()
	// A translator would carry the packets around a tunnel to the IPv4 address.
	uplinks = slices.DeleteFunc(uplinks, func(uplink Uplink) bool { return slices.ContainsFunc(addresses, uplink.IsDiverted) })
	uplinkCount := len(uplinks)
	hasIPv4 := func(uplink Uplink) bool { return slices.ContainsFunc(uplink.Addresses, netip.Addr.Is4) }
	ipv6OnlyCount := len(slices.DeleteFunc(uplinks, hasIPv4))
	if ipv6OnlyCount == 0 {
		return addresses
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if ipv6OnlyCount < uplinkCount {
		cancel()
	}
	extended := slices.Clone(addresses)
	if prefix, found := a.FindNAT64Prefix(ctx); found {
		for _, address := range addresses {
			extended = append(extended, EmbedIPv4(prefix, address))
		}
	}
	return extended
}

// FindNAT64Prefix returns the prefix under which IPv6-only uplinks reach IPv4 hosts, if the DNS names one.
// With a ctx that is done, it returns what is known and continues the lookup in the background.
func (a *Access) FindNAT64Prefix(ctx context.Context) (netip.Prefix, bool) {
	answers, _ := a.lookupCached(ctx, "ip6", nat64DiscoveryName)
	for _, answer := range answers {
		for _, length := range []int{96, 64, 56, 48, 40, 32} {
			prefix := netip.PrefixFrom(answer, length).Masked()
			for _, address := range nat64DiscoveryAddresses {
				if EmbedIPv4(prefix, address) == answer {
					return prefix, true
				}
			}
		}
	}
	return netip.Prefix{}, false
}

// EmbedIPv4 returns the IPv6 address that stands for address under a NAT64 prefix (RFC 6052, section 2.2).
func EmbedIPv4(prefix netip.Prefix, address netip.Addr) netip.Addr {
	const reservedOffset = 8
	embedded := prefix.Addr().As16()
	offset := prefix.Bits() / 8
	for _, octet := range address.As4() {
		if offset == reservedOffset {
			offset++
		}
		embedded[offset] = octet
		offset++
	}
	return netip.AddrFrom16(embedded)
}
