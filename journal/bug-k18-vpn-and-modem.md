# K18: media could bypass a VPN, and a lone modem is unmetered (partly fixed)

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Under a full VPN the physical interface was a backup uplink, so probes always left outside the VPN, and
media could. Once Wi-Fi disappears, the modem counts as unmetered.

**Cause.** Every interface with a default route was an uplink, and the first of them is unmetered.

**Fix.** If the system sends through a recognized VPN, the other interfaces lose their default routes. The case "full VPN" of
`TestUplinksAreRankedByRoutes` had expected the bypass, and now expects that.

**Cost.** A call stalls while its VPN does.

**Left.** A VPN with an unknown device name and a plain default route is not recognized. The modem is unchanged. As a sole
backup it would carry exactly the same traffic, and as metered it would stop all files at the many sites that have only a
modem. A fix needs the system's own metered flag.

**Test.** `TestNoUplinkBypassesAFullVPN` in `internal/platform/network`, on route tables only; no real VPN was run.
`TestModemIsNotUnmeteredWithoutWiFi` is expected to fail.
