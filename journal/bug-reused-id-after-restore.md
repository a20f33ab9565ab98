# A restore ended a session because a device remembered an earlier one with its ID

**Found by** an independent model tester.

**How it showed.** A session ID was used again, the cluster was restored without a lost commit, and the same devices joined. The session ended as `registry_rolled_back`.

**Cause.** The hello had the version that the store knew from the earlier session. A restore skips all versions above the current one, so it looked like a lost commit.

**Fix.** The hello also has the creation time of the stored session. The leader ignores the version of an earlier one.

**Cost.** 8 bytes in a hello. A peer or a store of release bfc521f or earlier has no creation time, and still ends such a session.

**Test.** `TestStoredVersionOfAnEarlierSessionIsNoLostCommit`.
