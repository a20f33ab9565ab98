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

**Left.** The device types were not read from a real modem, and the Windows code is only compiled.

**Tests.** `TestModemIsNotUnmeteredWithoutWiFi`, `TestSoleUplinkIsABackupOnlyIfItIsAModem` and `TestSoleBackupHidesNoCostOfTheOtherPeer`.

## A phone, or two modems

**How it showed.** Once Wi-Fi disappeared, the next uplink became unmetered. Beside an uplink that the application had set to `unmetered`, a phone then carried a share of every file.

**Cause.** One value held both an uplink's cost and its order, which is why the last two options above were rejected.

**Fix.** The backup through which the system sends is *preferred*: it ranks as unmetered only while no unmetered uplink has routes. So the first of two modems can be a backup, and so can
an uplink that has only inherited the default route of one that is gone. On Linux, the drivers `rndis_host` and `ipheth` also mark a phone.

**Cost.** Wi-Fi reads `backup` after Ethernet is unplugged, and still carries everything unless the application has set another uplink to `unmetered`.
A program that bonds two modems by setting only the second to `unmetered` must now set both.

**Left.** The drivers' names were not read from a real phone.

**Tests.** `TestPhoneStaysABackupAfterWiFiDisappears` in `test/sites`, `TestBackupKeepsItsCostWhenItInheritsTheDefaultRoute`, `TestFirstOfTwoModemsIsAPreferredBackup`,
`TestModemsAndTetheredPhonesAreRecognizedInSysfs` and `TestPreferredBackupPrecedesOnlyOtherBackups`.

## A hotspot that has the default route at the start (partly fixed)

**How it showed.** A hotspot, or a phone with a generic driver, read `unmetered` in a process that had never seen it as a backup.

**Cause.** Only the device's type, name and driver were read, and those of a hotspot are those of any Wi-Fi.

| Source | What it tells | Used |
|---|---|---|
| The subnet | An iPhone and Android up to version 10 assign fixed ones. Later Android versions choose one at random | Yes |
| `GetNetworkConnectivityHintForInterface` on Windows | The connection's metered flag | Yes |
| NetworkManager | Its DHCP client finds `ANDROID_METERED` in option 43, but does not add that option to the lease that it exposes. The result is a D-Bus property | No: it needs a D-Bus library, or a child process for each reading |
| The kernel of Linux | It has no such flag. An Android phone with `cdc_ncm` differs from an Ethernet adapter only by its USB ID | No: it needs a list of all phones |
| `SIOCGIFEXPENSIVE` on macOS | The interface's expensive flag | No: the request is private, and the public API needs cgo |

**Fix.** A device with one of those subnets, or with that flag, counts as a modem. It becomes a backup and not `metered`, for the reason given under "The modem":
a sole backup still carries files, and only the application's cost `metered` stops them.

**Cost.** A site whose own network is one of those three subnets reads `backup`. It still carries everything, unless the application has set a modem to `unmetered`.

**Left.** On Linux and macOS, a recent Android phone is unmetered as a hotspot or with a generic driver. No real phone was used, and the Windows code is only compiled.

**Tests.** `TestPhoneWithTheDefaultRouteAtStartIsNotUnmetered`. `TestAndroidPhoneWithAGenericDriverIsNotUnmetered` shows what is left, and is expected to fail.
