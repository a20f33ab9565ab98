# Tenants, their call limit and usage

A model's evaluation as a customer found that every API key saw every session, that there was no quota, and that no webhook had users or bytes.
Only the chosen options were built. The others were rejected by reading the code, so they have no numbers.

## Where the tenant is kept

| Option | Problem |
|---|---|
| A field of the session and the call | A token names only a session ID, is issued without reading the registry, and lives for 30 days. One tenant could request a token for an ID that another uses later. Stored files outlive the record and are listed by call ID, so each storage key would need the field too. Each write would need a check in the registry, and a 409 would reveal another tenant's IDs |
| A claim in the token, and that field | It closes the first gap only, and nodes of the last release ignore the claim |
| **A prefix of the ID** | IDs are longer, and an older ID with two underscores seems to have a tenant |

With the prefix, authorization is a rewrite of one path value, before any operation runs. It needs no read, so it has no race with the reuse of an ID, and it holds for routes that
read only the storage. The separator had to be made of characters that released peers accept in a token. It cannot contain a dot, which follows a call's ID in the IDs of its legs.

Standby and direct legs are the exception: their IDs are digests. Listings use the ID of their call, and reading one costs a lookup.
`tenantScopes` lists the permitted routes, so a new route gives 403 until somebody has judged it.

## The limit

An exact limit needs one record for all shards, and so a second commit for each call, and a repair after each failure between the two. Instead the API node asks every shard for the
tenant's live IDs, which is one range of the index, and adds those that it is creating. IDs rather than counts make a repeated creation free, and keep a creation from counting twice.
Concurrent requests to different nodes can exceed the limit. Peers never meet it, so it cannot refuse a recovery.

The first version had two holes. A token for a missing session lets its peer create that session, so that request now creates and counts it. A session and a call with the same ID counted once.

## Usage

Peers could report their bytes, but a customer controls them. So each relay sends a path's running total to the shard leader, once a second if it has grown by 16 KiB.
Totals make repetitions and a new leader harmless. They ride on the session's next command, and so cost no commit. A sweep takes only those of 1 MiB or more: the probes of standby paths
would otherwise put every session into every sweep. A relay cannot tell video from files, so the causes are the states of the path.

`call.ended` cannot hold the final usage, since uploads continue after it. A new event type would add to every outbox, so the last `session.ended` has it.

| One run each, Go peers | Usage | The relay processes' own count |
|---|---|---|
| Relayed for 26 s | 9,168,077 | 9,513,933 |
| The same at 1 Mbit/s | 3,192,640 | 3,330,765 |
| The same at 0.5 Mbit/s | 1,658,912 | 1,761,296 |
| Direct, then relayed; 35 s | 9,533,263 | 9,715,648 |

The difference equals one or two seconds of traffic. Waiting for the relay's last total would delay the end of a session, and make it depend on a relay.

## The bitrate limit

It existed: `max-path-mbps` already reached the peers as the path's `max_rate`, but took only whole numbers and was described as a guard. It now takes fractions. Rate control is unchanged.

## Review

A model that did not write the code ran one cluster of three signaling nodes, a relay and an SFU in a network namespace. It began on release cea17701 with connected peers of that release, and was upgraded node by node.
`galewright dev` could not serve, because it has no tenant keys.

| Question | Result |
|---|---|
| Does one tenant reach another's call, sessions, file or recording? | No. 143 requests with the other key, during a recorded call and again after the registry had deleted it, returned nothing of it and changed nothing. They included the whole ID, other letter cases, encoded `../`, searches and cursors |
| Earlier IDs with two underscores | They keep working, and gain a `tenant`. A key with that name opens them, as documented. The upgrade notes now say so |
| Do replicas of both releases stay equal? | Yes. cea17701's registry replayed 36,498 random commands of format 4 with events, and had this release's snapshot after each. `TestReplicasAgreeOnUsageAcrossTheUpgradeToFormat5` compares restarted replicas across the change of format |
| Webhook consumers of cea17701 | Their events only gain fields, and that release's example ignores other types. One that refuses unknown types now fails in every session with subjects, so the upgrade notes name the two types |
| Usage of a session that spans the upgrade | **Wrong**: 0 joins for two people. Format 4 has no time of a join, so this is a known issue |
| The limit | **Exceeded**: 3 live calls at a limit of 2. A token for an ended session was not counted, and one from the second of its deletion is not revoked, so its peer created the session again. The request now waits a second and reads the session again. A node whose clock is ahead of the shard leader's leaves a window of that difference |

A tenant's listing visits the rows of all tenants, in bounded steps. Its time in a large cluster was not measured.
