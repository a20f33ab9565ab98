# Traffic left a VPN, and a modem was unmetered

**How it showed.** Under an IPv4 VPN on Wi-Fi with IPv6, 6.6 of 8 MB left outside the VPN. So did traffic under a VPN with a list of ranges, with a split tunnel,
or with a plain default route and an unknown name. A modem with a lower IPv6 metric than Wi-Fi's IPv4 metric became the unmetered uplink.

**Cause.** A socket that is tied to a device overrides the routing table, and discovery decided once for each device, by its name, whether that was allowed.

## Where to decide

| Option | Result |
|---|---|
| More names, and a default route for each family | Rejected: it misses split tunnels and policy rules |
| Evaluate the tables ourselves, by longest prefix | Rejected: it would have to copy Linux's rules (`suppress_prefixlength`, marks, user ranges) and macOS's scoped routes |
| Ask the system for each destination, at the socket | Chosen. One lookup took 37 µs on a busy machine, and is reused for 5 ms: under 1% of a core for each destination |
| The same, with notifications of route changes instead of the 5 ms | Not built: three more system interfaces for the last 5 ms |

The source address of a connected socket names the device on macOS and Windows. On Linux it does not if a tunnel has the IPv6 default route but no IPv6 address,
so `RTM_GETROUTE` is used, which also tells a rejecting route from a missing one. A device that is newer than the latest reading counts as a tunnel, which closes the 0.7 s of polling.

TCP cannot be untied from its device without a privilege, and a normal close sends the queued data. A connection is therefore reset, which is one packet to a server that already knew the address.
Leaving the first uplink's connections untied would avoid that packet, but they would then break whenever the order of two physical uplinks changes.

Two less obvious leaks were queries to the Wi-Fi gateway, which the system does route outside the tunnel, and NAT64 on an uplink that the VPN had left with only IPv6.

## What is a tunnel

Routes alone cannot tell a VPN with a plain default route from a preferred Ethernet, where a failover is expected. The device type can, with a list of the kinds that are known not to
encapsulate, so that an unknown kind fails closed. A TUN device is ambiguous: rootless containers and our own shaped links use one as an adapter. It counts as one only with an adapter's name and a default gateway.

## Modems

A recognized modem was unmetered if the system preferred it. Systems do that by accident: NetworkManager gives a USB phone the metric of Ethernet, and adds 20,000 to an unverified Wi-Fi.
It is now always a backup. The cost: a satellite terminal on Ethernet that is ranked below a modem now carries the files, unless its cost is set.

With Ethernet silent, Wi-Fi and the modem were equal backups and shared a file evenly (1.6 MB each). The first backup that is no modem is now preferred, also beside a silent unmetered uplink.

A recent Android phone is recognized by its USB vendor, and as a hotspot by NetworkManager's `Metered` property, read with `godbus` at most every 10 s.

**A wrong guess.** The test of the modem's share failed once in 19 runs, and the new rule was suspected. The harness had given Wi-Fi its 42nd subnet, `192.168.42.0/24`, which is that of an Android phone. It now skips both such subnets.

**Left.** No real VPN, phone or NetworkManager was used: the tests use TUN devices and a mock on a private bus. The code for macOS and Windows is only compiled. Policy-based IPsec has no device and is not detected.

**Tests.** `TestNoPacketBypassesAVPN`, `TestCallMovesIntoAVPNThatComesUpAndOutAgain` and `TestFileAvoidsTheModemWhileAnotherUplinkWorks` in `test/sites`; `route_guard_test.go`, `discovery_cost_test.go` and `metered_linux_test.go`.
