# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Figures are those of
their time, and a later entry may replace an earlier design. [Performance](../docs/performance.md) has the current ones.
Commit hashes after release cea17701 name development commits that were squashed, so they no longer resolve. Neither do a few earlier ones.

## Health and recovery

- [One I/O-free engine, and what its epoch fences](peer-engine.md)
- [The engine as components](engine-components.md)
- [What counts as health](health-signals.md)
- [Health ends at the screen](presented-pictures.md)
- [A hung camera whose pixels the SDK never sees](hung-encoded-cameras.md)
- [What each recovery mechanism gains and costs](recovery-mechanisms.md)
- [Blind sending and the deferred wait](blind-sending.md)
- [Grants from the other peer](grant-copies.md)
- [Very short and very long outages on a satellite link](outage-lengths.md)
- [Satellite sites: the tail of the regional flap](satellite-sites.md)
- [A standby that takes over by satellite](standby-takeover.md)
- [A second standby, and relays that are only late](second-standby.md)
- [A retired standby that still works](retired-standbys.md)
- [A standby outside the region](remote-standby.md)
- [A third relay path](third-relay-path.md)
- [A blackout beside starved relays](starved-relays.md)
- [Relay tickets and the rendezvous](relay-tickets.md)
- [Descriptions and file offers without a registry](peer-messages.md)
- [A late call looks for its short route](late-route-search.md)
- [Keys without a handshake](path-keys.md)
- [Round trips before the first picture](early-hello.md)
- [Signaling from a browser whose default interface is silent](signaling-tunnel.md)
- [Signaling when the tunnel's other end restarts](signaling-bridge.md)
- [Freeze reports](freeze-reports.md)
- [Freeze records from observations](freeze-observations.md)
- [Absent sessions, drains and restore](absence-and-restore.md)
- [A restore that does not guess](restore-without-guesses.md)
- [A successor that cannot prove the latest choice starts muted and paused](unproven-choices.md)
- [One wrong number in a datagram](wrong-numbers.md)

## Rate control, routes and video

- [A corpus of links](link-corpus.md)
- [A small rate controller](small-controller.md)
- [Calls that compete with each other](mutual-competition.md)
- [Crowded sites](crowded-sites.md)
- [Congestion collapse after a fall to 64 kbit/s](narrow-link-collapse.md)
- [Fades, runs of loss and speech at 64 kbit/s](fades-and-loss-runs.md)
- [Fading links](fading-links.md)
- [The worst sessions on fading and crowded links](worst-sessions.md)
- [Spare connections on bad links](spare-connections.md)
- [Deep fades in a browser](deep-fades.md)
- [One budget for each uplink](uplink-budget.md)
- [A thumbnail from its own encoding](thumbnail.md)
- [The estimator of a route](route-estimator.md)
- [Bandwidth estimator](bandwidth-estimator.md)
- [Congestion collapse on a barely sufficient link](congestion-collapse.md)
- [Scheduling over several routes](route-scheduling.md)
- [Opening routes without selecting one](route-opening.md)
- [Failover between uplinks](uplink-failover.md)
- [Links that pause, and the end of an outage](paused-links.md)
- [Overhead on a link that holds its packets](holding-links.md)
- [Links that the data plane was not tuned on](unusual-links.md)
- [UDP that answers but delivers little](throttled-udp.md)
- [Video repair: NACK everywhere, parity where a round trip is too slow](video-repair.md)
- [Draining before a relay's queue overflows](relay-queue.md)
- [A camera that encodes by itself](fixed-encoders.md)
- [Ordinary IP cameras](ip-cameras.md)
- [Group calls: legs around an SFU](group-calls.md)
- [A device with several legs](call-legs.md)
- [Several video tracks in one session](tracks.md)
- [The SFU's cost for each viewer](sfu-cost.md)
- [Group calls in scenarios, the simulation and the checker](group-scenarios.md)
- [The cold start and the placement of group calls](group-cold-start.md)
- [Recorded calls in scenarios and the checker](recorded-scenarios.md)

## Speech

- [Speech repair](speech-repair.md)
- [Order and reports of speech](speech-reports.md)
- [Playing late speech and catching up](speech-playout.md)
- [The way from the audio worklet to the speaker](audio-devices.md)

## Files and messages

- [File transfer protocol](file-transfer-protocol.md)
- [The least share of a link that files get](file-share.md)
- [Urgent files](urgent-files.md)
- [The outcome of a file when the session ends](transfer-confirmation.md)
- [Chunk store](chunk-store.md)
- [A fenced store on a bucket](object-store.md)
- [Files that belong to the call](stored-files.md)
- [One rate plan for a device's legs, and the rate after an SFU's death](one-rate-plan.md)
- [A photo that is sent on while it is uploaded](prefetch.md)
- [Files that an offline device has accepted when its call is ended](unoffered-files.md)
- [A recording from immutable segments, assembled on request](recording.md)
- [The device's buffer, which fills a recording's gaps](recording-buffer.md)
- [The recording's buffer in a browser, and its player in the console](browser-recording.md)
- [The SFU redacts each upload before it stores it](recording-redaction.md)
- [A peer that cannot read its store](unknown-store.md)
- [Application messages](application-messages.md)
- [Go SDK: public types and file outcomes](go-sdk.md)

## Transports and sites

- [Migration and failover below pion](ice-agent.md)
- [Datagrams over pion's SCTP](sctp-datagrams.md)
- [Keeping the light transport as slow as the real one](webrtc-transport.md)
- [Uplinks, names and signaling on site networks](site-networks.md)

## Browser

- [Browser SDK](browser-sdk.md)
- [The data plane in a browser](browser-data-plane.md)
- [File goodput from a browser](browser-striping.md)
- [Firefox as a sender](firefox-lanes.md)
- [A call without lanes](lane-fallback.md)
- [Recovering Chromium's ICE in fewer round trips](browser-ice-recovery.md)
- [New addresses and relay allocations in Chromium](browser-roaming.md)
- [A browser at the rendezvous](browser-rendezvous.md)
- [Browsers on cellular links: playout, audio rate and CPU](browser-cellular-playout.md)
- [The size of the picture, and what it costs](picture-size.md)
- [Rotation and colour](rotation-and-colour.md)
- [The engine's cost in a browser](browser-cpu.md)
- [Browser memory over an hour and over 2 GiB](browser-memory.md)
- [The first join on a slow link](module-size.md)
- [Browser storage: lost files, a full quota and a silent hang](browser-storage.md)
- [A browser's chunks are only in IndexedDB](browser-chunks-in-indexeddb.md)
- [Calls where the browser denies storage](denied-storage.md)
- [Downloads from the call page](call-page-downloads.md)
- [A remote shutter, and marks on a sharp still](marks-on-stills.md)
- [An application in the background](background-state.md)

## Registry and signaling

- [The registry state machine](registry-state-machine.md)
- [Registry elections](registry-elections.md)
- [Restart protocol, bootstrap and membership](restart-protocol.md)
- [A registry that heals](registry-healing.md)
- [Registry throughput](registry-throughput.md)
- [Memory and disk over 30 minutes](registry-soak.md)
- [Upgrading the registry when commands change meaning](registry-upgrade.md)
- [Faults that leave Raft healthy and calls stranded](partial-partitions.md)
- [A node that cannot do its work must say so](node-readiness.md)
- [The signaling node](signaling-node.md)
- [A signaling node's CPU](signaling-cost.md)
- [A signaling node that is short of CPU](signaling-saturation.md)
- [The memory of sockets, and bursts of handshakes](signaling-gateway.md)
- [The most sessions that a signaling node carries](signaling-limit.md)
- [The bottleneck at 8,330 sessions a node](signaling-sockets.md)
- [Overload below the socket limit](signaling-overload.md)
- [A reconnection storm that fed itself](reconnection-storm.md)
- [Reconnection that does not feed itself](no-storm.md)
- [What a starved cluster does first](storm-priorities.md)
- [What waits while a node has a backlog](storm-backlog.md)
- [One socket for each session](one-socket.md)
- [A budget that no one-second window exceeds](admission-budget.md)
- [Admissions without shard 0](admission-without-shard-0.md)
- [Keeping one session from harming the others](session-isolation.md)
- [Listing sessions, and holding ended ones](session-listing.md)
- [What routes, second standbys and freeze reports cost the servers](mechanism-costs.md)
- [Serving each call from its region](regions.md)
- [The registry across regions](region-elections.md)

## Relays and operations

- [Tenants, their call limit and usage](tenants.md)
- [Relay: which credentials it honours, and where paths go](relay-fencing.md)
- [Relay: the forwarding path](relay-forwarding.md)
- [Sharing a full relay](relay-sharing.md)
- [Servers that run but serve badly](gray-failures.md)
- [The admin API and the console](admin-api.md)
- [The console's freeze sums](freeze-sums.md)
- [Webhooks from a replicated outbox](webhook-outbox.md)
- [Configuration, node identity and rotation](configuration-and-rotation.md)

## Tests and measurements

- [Acceptance tests](acceptance-tests.md)
- [Beside srtla and SRT on two recorded links](bonding-comparison.md)
- [Measuring browsers from their pixels](browser-benchmark.md)
- [Review of the tests that changed since a457f88](changed-tests.md)
- [Comparison policies](comparison-policies.md)
- [Earlier measurements](earlier-measurements.md)
- [c73f477e and 17872b58 against release cea17701](release-comparison.md)
- [Flaky tests](flaky-tests.md)
- [The testers' reproductions, run again](regression-cases.md)
- [One queue of pinned jobs for CI](ci-queue.md)
- [The generator's CPU per session](generator-cost.md)
- [A paused generator makes a run invalid](generator-pause.md)
- [Judging a run from its history](history-checker.md)
- [Independent check](independent-check.md)
- [Independent check of speech, freezes and file outcomes](independent-check-speech-and-outcomes.md)
- [Independent check with browsers](independent-check-browsers.md)
- [Independent check of group calls, tickets, stored files, recordings and tenants](independent-check-final.md)
- [Link shaper](link-shaper.md)
- [The load generator](load-generator.md)
- [Faults on separate machines](machine-faults.md)
- [One link model, and scenarios on virtual time](shared-link-model.md)
- [Whole-system simulation](simulation.md)
- [Measuring e8733bb at full scale, and 5d81efa at a tenth](full-scale-runs.md)
- [Where the time goes in a region's blackout](where-the-time-goes.md)

## Bugs

Each file says who found a bug, how it showed, its cause, its fix and its test.

- [A failed fsync and a restart completed a file of zeros](bug-001-failed-fsync.md)
- [A failed flush and a reload completed a damaged file in the browser](bug-002-failed-browser-flush.md)
- [A power loss during publication deleted a verified file](bug-003-torn-truncation.md)
- [A power loss erased a verified file in Chromium](bug-004-browser-power-loss.md)
- [A full disk stopped a browser's files for good](bug-005-browser-full-disk.md)
- [A failed download said "Downloaded"](bug-006-false-downloaded.md)
- [A killed browser lost chat, selected files and Keep](bug-007-local-storage.md)
- [A forced start lost commits that a surviving disk held](bug-008-forced-start.md)
- [A node of the lost cluster overwrote the restored one](bug-009-old-node-after-restore.md)
- [A single node started without the end of its log](bug-010-damaged-log.md)
- [A full disk was not reported, and the saved chunks were then deleted](bug-011-unreported-full-disk.md)
- [A session inherited the store of an earlier one with its ID](bug-012-reused-session-id.md)
- [Bug 13: an older or dead instance replaces the newer one](bug-013-older-instance.md)
- [Bug 14: a backup, a keyring and an acknowledged offer are confirmed before they are synced](bug-014-unsynced-files.md)
- [Bug 15: the example receiver drops an acknowledged offer during a signaling outage](bug-015-receiver-drops-offer.md)
- [Bug 16: a dead link was healthy after a handover](bug-016-dead-link-healthy.md)
- [Delayed reports made a dead call healthy](bug-017-stale-health.md)
- [A delayed copy of an operator's call took effect](bug-018-delayed-call.md)
- [A frozen picture said "Live" behind the page's own question](bug-019-blocking-dialog.md)
- [Bug 20: an old unmute overrode a newer mute](bug-020-stale-unmute.md)
- [Taking a photo undid Cancel all](bug-021-cancel-all-overridden.md)
- [Bug 22: `send` offers a cancelled file again](bug-022-send-repeats-cancelled-file.md)
- [A returning receiver published a cancelled file](bug-023-cancelled-file-published.md)
- [Bug 24: a peer without signaling missed a pause, resume or leave](bug-024-choice-never-learned.md)
- [A restarted sender reported completed files as failed](bug-025-completed-then-failed.md)
- [Bug 26: `send ../x` below a symbolic link sends another file](bug-026-parent-of-symlink.md)
- [A large batch on a narrow link kept a peer from signaling](bug-027-large-batch.md)
- [Closed tabs kept their relay capacity](bug-028-abandoned-paths.md)
- [A round trip of 280 ms at one node stopped all admission](bug-029-slow-admission.md)
- [A busy CPU left Chromium without video until a reload](bug-030-camera-deadlock.md)
- [A change of address during loading needed a reload](bug-031-load-needs-refresh.md)
- [A restarted peer did no disk work while the other was offline](bug-032-disk-work-without-epoch.md)
- [One client within every limit saturated a shard leader](bug-033-forward-amplification.md)
- [Bug 34: one freeze report empties every session listing](bug-034-freeze-date.md)
- [Bug 35: a claim named `Sid` or `Role` overrides the session or role](bug-035-token-claim-case.md)
- [Bug 36: a camera that cycled through old buffers was healthy](bug-036-stale-camera-buffers.md)
- [Bug 37: `examples/h264field` sends pictures that were taken during a pause](bug-037-h264field-pause-leak.md)
- [Bug 38: speech was discarded after a join or restart](bug-038-speech-lost-at-restart.md)
- [Bug 39: speech was discarded after a long mute](bug-039-speech-lost-after-unmute.md)
- [Bug 40: speech that waited for the callback was not reported](bug-040-speech-late-in-callback-queue.md)
- [Bug 41: speech that was dropped before a mute was reported at the unmute](bug-041-drop-before-mute.md)
- [Bug 42: dropped packets counted as 20 ms each](bug-042-long-packets-undercounted.md)
- [Bug 43: old speech was not reported after a suspension](bug-043-suspended-listener.md)
- [Bug 44: a dead microphone was not reported during a stall](bug-044-dead-microphone-in-stall.md)
- [Bug 45: a resume during an outage moved the deadlines](bug-045-resume-delays-deadlines.md)
- [Bug 46: Close blocked and duplicated messages](bug-046-close-duplicates-messages.md)
- [Bug 47: a callback ran after Done](bug-047-callback-after-done.md)
- [After 4,096 files, a repeated send hung or duplicated its batch](bug-048-pruned-transfers.md)
- [An interrupted receive exited 0 with a partial file](bug-049-interrupted-receive.md)
- [A restarted receive forgot a failure](bug-050-forgotten-failure.md)
- [receive reported a file that its directory never had](bug-051-other-directory.md)
- [A published file failed after its directory was renamed](bug-052-moved-directory.md)
- [A crash inside SendSource bound the key to a false failure](bug-053-crash-during-send.md)
- [A crash between link and unlink published a file twice](bug-054-interrupted-link.md)
- [A repeated send duplicated files of one name](bug-055-same-names.md)
- [A source that changed through mmap was reported as sent](bug-056-mapped-source-change.md)
- [The advised rerun of send --end-session failed](bug-057-end-session-rerun.md)
- [receive failed for a file whose replacement had arrived](bug-058-replaced-version.md)
- [A reload made a failed batch look complete](bug-059-batch-count.md)
- [AcknowledgedBytes exceeded the file's size](bug-060-acknowledged-bytes.md)
- [A blocked log output stopped a node that stayed ready](bug-061-blocked-log.md)
- [Bug 62: through a redirect, `sessions end` and `create` exit 0 and do nothing](bug-062-admin-redirect.md)
- [Bug 63: a restore contradicts what was reported](bug-063-restore-history.md)
- [Bug 64: a late webhook revives an ended session](bug-064-receiver-revives-session.md)
- [Bug 65: a token of an ended session works again](bug-065-old-tokens.md)
- [Bug 66: a backup keeps an earlier file's mode](bug-066-backup-mode.md)
- [Freezes were lost at the end of a session](bug-067-freeze-before-hang-up.md)
- [A crash of the expert erased the freeze before it](bug-068-freeze-before-crash.md)
- [Paused nodes dated a freeze 4 s late](bug-069-freeze-with-paused-nodes.md)
- [A region cannot restart while a node of another is down (a limit)](bug-070-region-restart.md)
- [A refused standby blocked the relay fallback](bug-071-refused-standby.md)
- [Bug 72: the ladder never climbed after a lasting rise of the round trip](bug-072-no-step-after-latency-rise.md)
- [Bug 73: with a refused token, the picture stopped at the seventh outage](bug-073-expired-token-fence.md)
- [Bug 74: a peer ended as unauthorized although it could have joined](bug-074-unauthorized-too-early.md)
- [Bug 75: webhook retries reuse a dead HTTP/2 connection](bug-075-webhook-dead-connection.md)
- [A large shard could not be restored across regions](bug-076-large-restore.md)
- [A log copy that took over 16 s never completed](bug-077-slow-copy.md)
- [Replacing a drained node never completed](bug-078-replace-drained.md)
- [A removal stuck at seven voters while a region was down](bug-079-blocked-removal.md)
- [Slow disks left shards without a leader for half a minute](bug-080-slow-disks.md)
- [New leaders stepped down between distant regions](bug-081-distant-regions.md)
- [One node's crash loop stopped all expiry](bug-082-expiry-under-restarts.md)
- [A receiver deadlocked at its descriptor limit](bug-083-descriptor-limit.md)
- [A sender never reopened a source whose disk was reconnected](bug-084-reconnected-source.md)
- [Bug 85: repeated restarts left a call without a standby](bug-085-backoff-after-restarts.md)
- [A late call could not leave a draining relay](bug-086-late-call-drain.md)
- [Joined calls lost their sockets to new ones during a long outage](bug-087-outage-on-full-nodes.md)
- [Bug 88: a steady satellite link of 128 kbit/s froze the picture](bug-088-steady-narrow-link.md)
- [Bug 89: speech on a narrow downlink froze the picture](bug-089-narrow-downlink.md)
- [Bug 90: calls that share an uplink freeze (partly fixed)](bug-090-shared-uplink.md)
- [Bug 91: `examples/rtspfield` never reconnects while RTCP flows](bug-091-rtspfield-no-reconnect.md)
- [Bug 92: `examples/rtspfield` shows no picture of a camera with over 50 slices](bug-092-rtspfield-many-slices.md)
- [Bug 93: a clock that counted from 1970 broke the call](bug-093-clock-origin.md)
- [Bug 94: a webhook answer of 101 hangs the delivery and the shutdown](bug-094-webhook-status-101.md)
- [One client took all of a relay's bridge connections](bug-095-bridge-connections.md)
- [A lowered idle timeout ended working calls](bug-096-lowered-idle-timeout.md)
- [Changed zones never applied](bug-097-zone-change.md)
- [Bug 98: after a clock correction, the console shows old counts as current](bug-098-console-clock-step.md)
- [A node whose clock stepped back could not reconnect](bug-099-slow-clock.md)
- [A node that started with a fast clock issued invalid tokens](bug-100-wrong-clock-tokens.md)
- [Bug 101: `doctor` fails a working site if the first node has no relay](bug-101-doctor-first-node.md)
- [Freeze trends merged relays whose IDs share 40 bytes](bug-102-long-relay-id.md)
- [After a clock step, a freeze of 20 s was stored as 5 s](bug-103-freeze-clock-step.md)
- [Bug 104: `check` passes a published file with the wrong digest](bug-104-check-corrupt-file.md)
- [SIGTERM to every relay blocked relayed joins for two minutes](bug-all-relays-terminated.md)
- [An archive of all files could not be extracted](bug-archive-path-conflict.md)
- [An operator's large read delayed other calls](bug-backup-stall.md)
- [One blocked read stopped every outgoing file](bug-blocked-source-read.md)
- [A Chromium that started on a full disk failed its transfers](bug-browser-start-on-full-disk.md)
- [A running `receive` did not follow a rotation of the authority](bug-ca-file-read-once.md)
- [The call page's counts, space, messages and mark](bug-call-page-misleads.md)
- [The call page's pauses, file list, focus and end](bug-call-page-usability.md)
- [A browser's close overtook a cancellation](bug-cancel-overtaken-by-close.md)
- [The drain of a stopping relay could be cancelled](bug-cancel-stopping-relay.md)
- [A browser kept the copy of a file that was cancelled during a read](bug-cancelled-copy-kept.md)
- [Chat was out of order after a crash](bug-chat-order-after-crash.md)
- [`--check` accepted settings that a start refused](bug-check-differs.md)
- [Bug: a restart voided an announced cancellation or pause](bug-choice-voided-by-restart.md)
- [Bug: the older of two devices' choices won](bug-choices-of-two-devices.md)
- [The test of cleared site data failed once](bug-cleared-site-data-test.md)
- [Clearing the site's data stopped all files of a call](bug-cleared-site-data.md)
- [A change of leader forgot that a peer had closed](bug-closure-lost-at-failover.md)
- [A concurrent `generate` restores a retired key](bug-concurrent-rotate.md)
- [The test of the console without a majority failed once](bug-console-failure-test.md)
- [A peer that waited alone held a relay's drain](bug-drain-lone-peer.md)
- [Relay drains used up the backoff of new paths](bug-drains-spend-backoff.md)
- [A malformed filter lists every session](bug-dropped-filter.md)
- [A freeze was recorded twice](bug-duplicate-freeze.md)
- [The test of two relays with one ID failed now and then](bug-duplicate-relay-test.md)
- [A restore raised the alert for lost webhook events](bug-evictions-after-restore.md)
- [A file waited on a metered uplink although another worked](bug-file-stays-metered.md)
- [Format 3 commands applied differently from the released build](bug-format-3-rules.md)
- [One report made a leader commit 50 times a second](bug-freeze-commit-loop.md)
- [The inspection test failed now and then](bug-frozen-tab-test.md)
- [A changed file of a full batch failed at the limit](bug-full-batch-changed-file.md)
- [A new call waited for a full node although another had space](bug-full-node-retry-after.md)
- [A sender with a full queue could not open its session again](bug-full-queue-restart.md)
- [send failed although every file had arrived](bug-full-state-directory.md)
- [Half-joined sessions took every socket](bug-half-joined-deadlock.md)
- [A forgotten offline tab took the call](bug-hidden-offline-tab.md)
- [A hidden tab could resume a call long after its replacement](bug-hidden-tab-resumes-call.md)
- [A frozen disk never failed its transfer](bug-hung-disk.md)
- [Bug: choices about ended transfers filled the intent](bug-intent-overflow.md)
- [The network check's test failed now and then](bug-interface-not-running-test.md)
- [K1: one short outage opened two attempts](bug-k01-second-wait-after-short-outage.md)
- [K2: webhook events are dropped while the outbox is half empty](bug-k02-outbox-share.md)
- [Saved chunks are deleted after 7 days although the session lives](bug-k03-abandoned-chunks.md)
- [Full browser storage deleted the saved chunks of a live session](bug-k03-browser-retention.md)
- [A store was certain of a publication that it could not know](bug-k04-uncertain-publication.md)
- [Replicas could diverge in silence](bug-k05-diverged-replicas.md)
- [K6: invalid load runs reported invariants 3, 5 and 7](bug-k06-invariants-under-lag.md)
- [K7 in browsers: a hung camera without a fingerprint, and a player in a closed shadow tree](bug-k07-browser-hidden-freezes.md)
- [K7: a hung camera without a fingerprint is healthy in Go (superseded)](bug-k07-hung-camera-without-pixels.md)
- [K8 in browsers: the player undid a pause, and a slow camera leaks one](bug-k08-browser-pauses.md)
- [K8: paused or muted media in Go (partly fixed)](bug-k08-paused-media-in-go.md)
- [Freeze records around restarts](bug-k09-approximate-freezes.md)
- [K10: a browser lost speech, or understated its delay, without a report](bug-k10-browser-speech.md)
- [K11: stalls on long routes were noticed late](bug-k11-deadlines-on-long-routes.md)
- [Sessions that moved onto a full relay stalled its residents](bug-k12-full-relay.md)
- [Overloaded nodes let joined sessions lose their leases](bug-k13-overloaded-leases.md)
- [K13: a refused relay fallback blocks the rejoin](bug-k13-refused-fallback.md)
- [K14: faults of a browser's paths](bug-k14-browser-paths.md)
- [Blocked UDP healed slowly between a browser and a Go peer](bug-k14-go-peer-standby.md)
- [K14: a gap of 32,768 packets broke a browser's path](bug-k14-srtp-gap.md)
- [A replaced process disturbed its successor](bug-k15-replaced-process.md)
- [One shard without a leader made every node not ready](bug-k16-leaderless-readiness.md)
- [An empty registry ends sessions, and a restore revives them](bug-k17-restore-and-ended-sessions.md)
- [K18: media could bypass a VPN, and a lone modem is unmetered (superseded)](bug-k18-vpn-and-modem.md)
- [Small sessions grew a shard beyond what can be copied](bug-large-shard.md)
- [A large session could not be ended through another node](bug-large-write-result.md)
- [A late listener missed the newest value of a topic](bug-late-message-listener.md)
- [Four faults in adding, replacing, removing and draining nodes](bug-member-commands.md)
- [Freeze searches miss sessions beside a node of a457f88](bug-mixed-listing.md)
- [A file could not be published below a mount point](bug-mounted-subdirectory.md)
- [A moving picture was recorded as a freeze](bug-moving-picture-recorded-as-freeze.md)
- [send ignored new metadata for a delivered file](bug-new-metadata.md)
- [The example receiver dropped an offer while the cluster awaited a restore](bug-offer-dropped-before-restore.md)
- [An empty node joined the cluster that a restore had replaced](bug-old-majority-boots.md)
- [An old token read a later session with its ID](bug-old-token-reads-successor.md)
- [No browser call where only TURN's UDP port is open](bug-only-turn-port.md)
- [An outage was shown as a closed program](bug-outage-shown-as-absent.md)
- [A partial or empty backup replaced a complete one](bug-partial-backup.md)
- [Pause all on a large batch blocked the page](bug-pause-all-blocks-page.md)
- [The call page said "You paused the video" for a pause that the user had not made](bug-pause-attributed-to-user.md)
- [Bug: a restore and a repeated creation undid a pause](bug-pause-lost-after-restore.md)
- [The two users pointed at different paused pictures](bug-paused-pictures-differ.md)
- [A pause shortened the retention of a later end](bug-paused-retention.md)
- [A camera without permission was described as faulty](bug-permission-shown-as-cable.md)
- [A restarted local cluster found its port in use](bug-port-lock-test.md)
- [A node's restart sent waiting sessions to the end of the queue](bug-queue-position-lost.md)
- [The differential test failed now and then](bug-reference-color-test.md)
- [A relayed call saved nothing for over 7 s after its region failed](bug-region-loss-save.md)
- [A relay advertised a local address and was ready](bug-relay-advertises-local-address.md)
- [A new cluster closed every relay path before its restore](bug-relay-paths-before-restore.md)
- [A replaced tab overwrote the chat](bug-replaced-tab-chat.md)
- [New sessions used up the hellos of resuming peers](bug-resume-rate.md)
- [A restore ended a session because a device remembered an earlier one with its ID](bug-reused-id-after-restore.md)
- [`rotate` reports success for a key that it does not control](bug-rotate-overridden-key.md)
- [`examples/rtspfield` shows a camera with a slow clock as late (a limit)](bug-rtspfield-slow-clock.md)
- [Delete removed the file of another call](bug-same-file-in-two-calls.md)
- [A restarted sender reported 0 saved bytes](bug-saved-bytes-after-restart.md)
- [A receiver deleted a saved file that a restored backup lacked](bug-saved-file-lost-in-restore.md)
- [Leads about the signaling nodes](bug-server-leads.md)
- [A rolling upgrade from bfc521f cut new nodes off from old ones](bug-shared-connections-in-format-3.md)
- [A short retention deletes a transfer that has no outcome](bug-short-retention.md)
- [Working calls read `recovering` after a node's graceful restart](bug-slow-dial-after-drain.md)
- [Opening a path stopped a working call while the system listed its interfaces](bug-slow-interface-listing.md)
- [A restarted node never connected while a name server was down](bug-slow-name-server.md)
- [Bug: `registry_unavailable` outlasted the registry's outage](bug-stale-registry-reason.md)
- [A node that started on a full disk answered nothing](bug-start-on-full-disk.md)
- [Bug: a suspension during the join delayed the first step to 42 s](bug-step-deadline-after-suspension.md)
- [A suspended tab blocked its file in the second tab](bug-suspended-tab-file.md)
- [A working call of a large shard expires](bug-sweep-starvation.md)
- [Firefox saved a truncated download as complete](bug-truncated-download.md)
- [The peers disagree while the receiver is cut off at the end](bug-u01-unconfirmed-outcome.md)
- [A third node cannot reboot while two are down (a limit, narrowed by healing)](bug-u02-restart-without-witnesses.md)
- [One client saturated a shard's leader within its budgets](bug-undercharged-work.md)
- [Unreadable sources stopped the readable ones](bug-unreadable-batch-blocks-files.md)
- [One unreadable block stopped a partial file for good](bug-unreadable-block.md)
- [A cancellation was lost between two runs of send](bug-unreported-cancellation.md)
- [Traffic left a VPN, and a modem was unmetered](bug-vpn-routes.md)
- [Firefox hid the call page's notices](bug-hidden-notices.md)
