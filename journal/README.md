# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Figures are those of
their time, and a later entry may replace an earlier design. [Performance](../docs/performance.md) has the current ones.

## Health and recovery

- [One I/O-free engine, and what its epoch fences](peer-engine.md)
- [The engine as components](engine-components.md)
- [What counts as health](health-signals.md)
- [Health ends at the screen](presented-pictures.md)
- [What each recovery mechanism gains and costs](recovery-mechanisms.md)
- [Blind sending and the deferred wait](blind-sending.md)
- [Grants from the other peer](grant-copies.md)
- [Very short and very long outages on a satellite link](outage-lengths.md)
- [Satellite sites: the tail of the regional flap](satellite-sites.md)
- [A standby that takes over by satellite](standby-takeover.md)
- [A second standby, and relays that are only late](second-standby.md)
- [A retired standby that still works](retired-standbys.md)
- [Keys without a handshake](path-keys.md)
- [Round trips before the first picture](early-hello.md)
- [Signaling from a browser whose default interface is silent](signaling-tunnel.md)
- [Signaling when the tunnel's other end restarts](signaling-bridge.md)
- [Freeze reports](freeze-reports.md)
- [Absent sessions, drains and restore](absence-and-restore.md)
- [One wrong number in a datagram](wrong-numbers.md)

## Rate control, routes and video

- [A corpus of links](link-corpus.md)
- [A small rate controller](small-controller.md)
- [Calls that compete with each other](mutual-competition.md)
- [Congestion collapse after a fall to 64 kbit/s](narrow-link-collapse.md)
- [Fades, runs of loss and speech at 64 kbit/s](fades-and-loss-runs.md)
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
- [Browsers on cellular links: playout, audio rate and CPU](browser-cellular-playout.md)
- [The size of the picture, and what it costs](picture-size.md)
- [Rotation and colour](rotation-and-colour.md)
- [The engine's cost in a browser](browser-cpu.md)
- [Browser memory over an hour and over 2 GiB](browser-memory.md)
- [The first join on a slow link](module-size.md)
- [Browser storage: lost files, a full quota and a silent hang](browser-storage.md)
- [Calls where the browser denies storage](denied-storage.md)
- [Downloads from the call page](call-page-downloads.md)

## Registry and signaling

- [The registry state machine](registry-state-machine.md)
- [Registry elections](registry-elections.md)
- [Restart protocol, bootstrap and membership](restart-protocol.md)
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
- [A budget that no one-second window exceeds](admission-budget.md)
- [Keeping one session from harming the others](session-isolation.md)
- [Listing sessions, and holding ended ones](session-listing.md)
- [What routes, second standbys and freeze reports cost the servers](mechanism-costs.md)
- [Serving each call from its region](regions.md)
- [The registry across regions](region-elections.md)

## Relays and operations

- [Relay: which credentials it honours, and where paths go](relay-fencing.md)
- [Relay: the forwarding path](relay-forwarding.md)
- [Sharing a full relay](relay-sharing.md)
- [The admin API and the console](admin-api.md)
- [Webhooks from a replicated outbox](webhook-outbox.md)
- [Configuration, node identity and rotation](configuration-and-rotation.md)

## Tests and measurements

- [Acceptance tests](acceptance-tests.md)
- [Beside srtla and SRT on two recorded links](bonding-comparison.md)
- [Measuring browsers from their pixels](browser-benchmark.md)
- [Review of the tests that changed since a457f88](changed-tests.md)
- [Comparison policies](comparison-policies.md)
- [Earlier measurements](earlier-measurements.md)
- [Flaky tests](flaky-tests.md)
- [The generator's CPU per session](generator-cost.md)
- [A paused generator makes a run invalid](generator-pause.md)
- [Judging a run from its history](history-checker.md)
- [Independent check](independent-check.md)
- [Independent check of speech, freezes and file outcomes](independent-check-speech-and-outcomes.md)
- [Independent check with browsers](independent-check-browsers.md)
- [Link shaper](link-shaper.md)
- [The load generator](load-generator.md)
- [Faults on separate machines](machine-faults.md)
- [One link model, and scenarios on virtual time](shared-link-model.md)
- [Whole-system simulation](simulation.md)
- [Measuring e8733bb at full scale, and 5d81efa at a tenth](full-scale-runs.md)
