# The admin API and the console

## Problem

Operators need one view of 42 nodes and 40,000 sessions, most of all while part of the cluster is down, and the console
must work from the binary alone.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| JSON format | Own types. Tests compare their fields, the wire enums and the routes with the OpenAPI file, and validate real responses | Protobuf's JSON mapping would make the registry's storage format a public contract |
| Chart data | Each node samples all nodes' counters once a second: 144 small calls a second on 12 nodes, no consensus | Linearizable counts need 288 read-index rounds a second and fail as a whole with one shard. Sampling in the browser shows nothing from before the page was opened. Prometheus would be a dependency |
| Session list | The server filters and pages | Fetching all 40,000 took 1.1 s, longer than the refresh interval |
| Console key | Session storage and a header; a link carries it in the fragment, which no server sees | A cookie needs protection against cross-site requests |
| Users' text | Text nodes only, enforced by Trusted Types; quoted in the terminal if it has control characters | Escaping in templates fails silently when forgotten |
| Liveness | The process answers | Tied to the quorum, it would restart healthy nodes in an outage, and a replica needs 3 of its 4 peers to start |

## Measurements

12 nodes, 30 relays and 40,000 mostly idle sessions in one process with 4 threads, at a load average of about 110 on 32
cores. Ranges of four runs of `BenchmarkRequestsAtFullScale`:

| Request | Mean time |
|---|---|
| Cluster | 3.9-10 ms |
| 100 sessions | 14-43 ms |
| 1,000 sessions | 29-101 ms |
| A status that no session has | 5.3-20 ms |
| One session | 0.3-0.9 ms |
| Metrics | 2.5-7.6 ms |

A page sorts each shard's 1,700 matches on its leader's goroutine. Here 24 shards shared 4 threads; in production each
node sorts two. A sorted index would cost something on every creation, so none was added. In Chromium, a view appeared
0.12-0.43 s after the input. Building and laying out four charts of 1,800 samples took 49 ms.

## Mistakes

- Load tests on an existing cluster first read the registry after the peers had left. Leaving fails unfinished
  transfers, and the checker exempts failed transfers from "saved stays saved", so that check could not fail for them.
  The generator now reads first and ends the sessions through the API. A session that the registry had lost entirely
  also counted as "not read"; it now counts as an empty state.
- Adding a signaling node looked complete once its replicas had moved. But relays dialed a fixed list, so the new leader
  would have had no relay. Relays now reload that list, and an alert fires for a node without one.
- The browser test seemed to show a 15 s page load. It was waiting for a count that holds only once its silent peers
  are degraded.
