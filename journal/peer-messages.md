# Descriptions and file offers without a registry

## The problem

Two peers with a working route still needed the shard leader to tell each other a new address or a new file. Without it, a direct path stayed broken after
a change of address, a browser opened no further connection, and the next file waited. After 30 s the relay also refused every allocation, and after two idle minutes it deleted the path.

## Descriptions

Only the last option was built.

| Option | Objection |
|---|---|
| In the control message of each datagram | It has 320 bytes, and a browser's description several kilobytes |
| Every signal on both carriers at once | It doubles the setup traffic of every join, also on a narrow link. While a route works, no picture waits for the description |
| Resent on the routes until acknowledged | The stream is already reliable, and a path that the other peer has closed would cause endless copies |
| Once on the tunnel's stream, if signaling is late or absent | Chosen. It costs nothing while signaling works |

A message waits for the receipt of the previous one, so the descriptions of a long outage replace each other instead of queueing. Signaling still repeats a description that a route has
delivered, because the leader gives its ICE credentials to the relay. No generation is needed: a path belongs to one pair of instances, and the stream is fenced by the epoch.

**Gain by itself.** In `TestDirectRouteFollowsANewAddressWithoutSignaling`, the call returns from its standby to the direct path. Before, it stayed relayed until signaling returned; another test
relied on that, and now uses a transport that cannot gather again.

## Paths without a lease

A path that has carried traffic may now allocate without a lease, and stays for 12 idle hours. Its admission covers its allocations, at most 16, exactly as it does with a lease, so the budget is unchanged.
A path that a restored registry omits keeps the old rules, since that leader will never release it. **Cost:** a relay that is cut off from a working cluster honours the credential of an ended session for longer,
until it reconnects. That was already so for a path with traffic.

A first version marked "never used" with the time 0, which is a real reading of the tests' clock.

## Files

The receiver stores the chunks of an offer that has no record, and does nothing else with it. The hard part is deleting them, because the registry may never learn of the file.

| Option | Objection |
|---|---|
| Keep the chunks in memory | The window of 16 MiB lasts for seconds |
| Report the transfer to the application at once | It may never get a record, and then has no outcome that all parties share |
| After a restart, delete what the registry does not list | A partial list, or a state that is one write behind, would delete saved chunks |
| Delete after a timeout | The sender alone may lack signaling, for any time |
| A stored list, and withdrawals by the sender | Chosen |

An ID enters the stored list before its file is opened, and leaves it before a chunk is saved. A new instance can therefore delete all listed files without asking anyone. The price is one more
write of the state at each end of that period, and the provisional bytes after a restart of either peer. The wait for those writes is the one that already followed a verification.

An offer that is unanswered takes no slot of the pipeline and causes no query, so files that the receiver refuses at its limit cannot block registered ones.

**Gain by itself.** With all nodes stopped, 20 new files are stored, and complete after the nodes' return without being sent again
(`TestFilesOfferedWithoutARegistryAreStoredAndCompleteWithoutBeingSentAgain`). Before, no byte of them moved. The simulation now also requires that a file without a record is neither
published nor left on disk; 3,200 seeds that played no part in the design passed.

**Left.** An application that waits for each outcome before it sends the next file gains nothing, and the load generator is such an application. No scenario's figure changes.
