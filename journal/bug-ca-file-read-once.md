# A running `receive` does not follow a rotation of the authority (open)

**Found by** an independent model tester.

**How it showed.** `rotate` rewrote the `--ca-file` of a running `receive`. Once the nodes had restarted, it repeated "untrusted certificate" until its own restart. No data was lost.

**Cause.** The command reads the file once, into the one `tls.Config` that the SDK takes.

**Not fixed.** A `VerifyConnection` callback could read the file again, but it replaces Go's own verification and is not told the host if that is an IP address. It would accept any node's
certificate for any address. A fix needs a TLS configuration for each dial in the SDK, for sockets and relays. The rotation procedure now names the restart.

**Test.** `TestRunningCommandTrustsAnAuthorityAddedToItsFile` is expected to fail.
