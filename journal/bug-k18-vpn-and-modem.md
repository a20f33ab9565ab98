# K18: media could bypass a VPN, and a lone modem is unmetered (partly fixed)

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Under a full VPN the physical interface was a backup uplink, so probes always left outside the VPN, and
media could. Once Wi-Fi disappears, the modem counts as unmetered.

**Cause.** Every interface with a default route was an uplink, and the first of them is unmetered.

**Fix.** If the system sends through a recognized VPN, the other interfaces lose their default routes. The case "full VPN" of
`TestUplinksAreRankedByRoutes` had expected the bypass, and now expects that.

**Cost.** A call stalls while its VPN does.

**Left.** A VPN with an unknown device name and a plain default route is not recognized.

**Test.** `TestNoUplinkBypassesAFullVPN` in `internal/platform/network`, on route tables only; no real VPN was run.

## The modem

**Fix.** A recognized modem that has the only default route stays a backup. A route has the higher cost of its two ends, so a sole backup would have made the
other peer's Wi-Fi and modem look alike. It therefore ranks as unmetered while no other uplink has routes.

**This corrects the reported cost, and changes no traffic.** Files use a lone modem, as they use it when Wi-Fi is only silent.

| Rejected option | Reason |
|---|---|
| A modem is metered, or follows the system's metered flag | Systems flag every cellular link, so files would stop at each site that has only a modem |
| An uplink that has been a backup stays one | After Ethernet disappears, Wi-Fi and the modem would share the files |
| The first of two modems is a backup too | Files would spread to the one that the system ranks last, which may be a satellite terminal |

**Left.** A tethered phone looks like Ethernet or Wi-Fi. The device types were not read from a real modem, and the Windows code is only compiled.

**Tests.** `TestModemIsNotUnmeteredWithoutWiFi`, `TestSoleUplinkIsABackupOnlyIfItIsAModem` and `TestSoleBackupHidesNoCostOfTheOtherPeer`.
