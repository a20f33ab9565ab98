# A file waited on a metered uplink although another worked

**Found by** the simulation, which had then stopped drawing fixed candidates for sessions with a metered uplink.

**How it showed.** The unmetered uplink changed its address on a transport that cannot gather candidates again, as in some browsers, in a call without a standby. Video moved to the
metered uplink, and files waited with `metered_uplink` for the rest of the call.

**Cause.** Only a stall or a silent spare path made the expert create a path, and this call was healthy.

**Fix.** After files have waited for 15 s, the expert adds a spare direct path, and replaces it every 4 minutes while they wait. The simulation draws the combination again.

**Cost.** A call that really has only a metered uplink spends a handshake and two commits at those times. A new path through a relay is not tried.

**Test.** `TestFileLeavesAMeteredUplinkOnceAnotherWorksOnANewPath` in `internal/harness/simulation`.
