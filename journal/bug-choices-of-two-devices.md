# Bug: the older of two devices' choices won

**Found by** an independent model tester, who saw the first case once on real processes and named the next two. The fourth came from reading the code for those.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without a majority, a user unmuted on a second device and then muted on the first. The second registered first, and speech flowed | Choices travelled only from the new device to the old one. The registration voided what the old one had not committed | The other peer, which has that mute from heartbeats, passes it to the new device | `TestUncommittedMuteBindsADeviceThatRegistersFirst`, `TestMuteWithoutSignalingBindsADeviceThatOpensAfterACrash`, `TestCopiedMuteBindsAThirdDevice` |
| An unmute lost to the first device's copy of the mute before it | The copy was dated by its arrival, which a slow link delays | The original's device states the date | `TestDelayedCopyOfAMuteYieldsToTheUnmuteThatFollowedIt` |
| A copied mute applied again on the return to the first device | Every stored mute applies, and a copy was stored like one | A copy names the original's store, and is dropped if that has committed over 1 s later | `TestStoredCopyOfAMuteAppliesUntilItsDeviceHasCommitted` |
| An unmute on the second device lost to an older mute on the first | That mute was dated by its submission, after the outage | An intent has the time of its newest choice, or of its instance's registration | `TestMuteOnTheFirstDeviceYieldsToALaterUnmuteOnTheSecond` |

The tests are in `internal/harness/simulation`.

**Options for the first case.**

| Option | Why not, or why |
|---|---|
| The gateways pass the first device's choices to the second, as in the other direction | A shed device has no socket for seconds, so a mute just before the majority's return is still lost, as is one without signaling. An unregistered device cannot tell a revoked token either |
| **The other peer passes them on** | Chosen. It hears of a mute in half a round trip, and a new instance sends no speech before that peer's first control |

**Failed attempt.** The first version relied on that control alone, and the expert saw one picture against the pause: video does not wait for it. Making it wait would delay every reload by up to
a round trip. The other peer now plays nothing that the passed choices forbid until the new device has answered.

Dropping a copy after any later commit was rejected too: a third device that never heard of the mute would have erased it.

**Bugs of that fix**, found by an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A mute returned after a committed unmute and a reload | The other peer repeated it to the next instance too. Without signaling, it also took a committed mute for uncommitted | It stops at a new instance once one has answered, and forgets choices that a heartbeat no longer lists | `TestPassedMuteDoesNotReturnAfterAnUnmuteAndAReload` |
| With about 30 paused files, no mute was passed on | The intent just filled each heartbeat | The choices go first, and the intent in parts | `TestMuteIsPassedOnBesideAnIntentThatFillsTheHeartbeat` |

**Cost.** Up to 80 bytes in each heartbeat while a mute or pause is uncommitted, and for 5 s after a change of devices. Each copied action has 9 more bytes in the store.
Where the order is unknown, the mute wins: after a delayed heartbeat, or if the first device's last unmute reached nobody. A device's own stored mute still applies on the return to it.
All three programs must be of this release.

**Open.** A mute that has reached neither the registry nor the other peer cannot bind the next device. That device's inputs equal those of a run without the mute, in which its
unmute must hold. `TestMuteThatReachesNobodyOverridesAnOlderUnmuteOnTheNextDevice` is expected to fail.
The other peer also forgets the dated choices when it restarts. It could store them, which was not attempted: `TestUncommittedMuteBindsTheNextDeviceAfterTheOtherPeersRestart` is expected to fail.

An independent model tester also found that a mute which was committed, but whose reply was lost, applies again on the return to its device after an unmute on another. The store cannot tell it from
an uncommitted one. A fix would keep each store's last committed sequence in the registry, and each action's in the store; it was not attempted. The error is a needless mute.
`TestMuteWhoseReplyIsLostDoesNotReturnAfterAnUnmuteOnAnotherDevice` is expected to fail.

**Superseded.** [A successor that cannot prove the latest choice](unproven-choices.md) now starts muted and paused, and says why.
