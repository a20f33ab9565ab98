# One client within every limit saturated a shard leader

An independent model tester sent each of seven nodes one report with 120 KiB of unknown fields, and then 180 empty signals a second. The leader received 55 MiB/s,
and other calls of its shard took 20 to 30 s to join. Repeating only the ID of a large queued request did the same.

**Cause.** The gateway copies a socket's report, and a pending request that a message names, into each forward. It charged only the message that caused the forward.
The hello's list of transfers (32 KiB) was repeated in the same way until the first update.

**Fix.** A report, and a request for an attempt or a path, has at most 256 encoded bytes, since those stay for as long as the socket does. A repetition of a pending
request forwards nothing, because the gateway's timer already repeats it. Whatever else the gateway sends again counts toward the client's rate limit.

**Rejected.** Dropping unknown fields would keep a newer peer's optional fields from a newer leader behind an older gateway.

**Cost.** None for real peers: their reports have under 64 bytes, and repeating the largest hello and batch takes an eighth of the limit.

**Test.** `TestSmallMessagesCannotMultiplyALargeOne`.
