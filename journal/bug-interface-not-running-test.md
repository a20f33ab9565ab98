# The network check's test failed now and then

**Found by** CI, in 1 of 5 runs of the browser tests.

**How it showed.** `galewright doctor` answered "No interface has a route to the signaling nodes" where the test expected "The registry has no majority".

**Cause.** Linux sets `IFF_RUNNING` on a new veth device up to a second after `ip link set up`: 907 to 992 ms in ten trials. On an idle machine, the test
started its cluster and the doctor within that second. The doctor's answer was true, since the system reported no carrier.

**Fix.** The browser tests' network is ready only once the peers' interfaces are running.

**Failed attempt.** The test did not fail in eight runs on a busy machine, where the cluster starts more slowly. The doctor alone, started directly after
`ip link set up`, shows the cause.

**Cost.** Up to a second for each browser test.

**Tests.** `network-check.test.ts`, whose assertions are unchanged.

`test/sites` had the same race between `ip link set up` and its first program, so it now waits for each new uplink too. No failure had been seen there.
