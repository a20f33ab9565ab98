# A running `receive` did not follow a rotation of the authority

**Found by** an independent model tester.

**How it showed.** `rotate` rewrote the `--ca-file` of a running `receive`. Once the nodes had restarted, it repeated "untrusted certificate" until its own restart. No data was lost.

**Cause.** The command reads the file once, into the one `tls.Config` that the SDK takes.

**Rejected.** A `VerifyConnection` callback could read the file again, but it replaces Go's own verification and is not told the host if that is an IP address. It would accept any node's
certificate for any address.

**Fix.** `Config.GetTLS` gives the configuration of each connection to a node or a relay, and the commands read the file in it. An invalid file, as during a copy, leaves the previous content in force.

**Tests.** `TestRunningCommandTrustsAnAuthorityAddedToItsFile`, and `TestRunningSendTrustsAnAuthorityAddedToItsFile` in `test/sites`.
