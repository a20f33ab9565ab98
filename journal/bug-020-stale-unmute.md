# Bug 20: an old unmute overrode a newer mute

**Found by** independent model testers, in the Go SDK and in a browser.

**How it showed.** A user unmuted and resumed on an offline device, continued on a second one, muted and paused there, and later opened the
first again. Camera and microphone went live.

**Cause.** A new instance applied its store's pending actions over the registry's intent, whatever their order.

**Fix.** An action now records the newest generation of its store. If the registry's intent has a higher one, another device has written it, and
the first merge drops the pending unmutes and resumes, those of transfers too.

Generations alone would also drop a choice that really is the newest: the user opens the old device while it is offline, and unmutes there.
Such an action of an unregistered instance records the device's time, and each intent records the cluster's time of its submission. The merge
compares the two ages, so the clocks need not agree.

That first version had two faults:

- Simulation seed 3470 lost a resume. An earlier instance on the same store had registered and committed late, which looked like another device.
  An intent now names its store.
- Nodes of the earlier release state no time, and every action of the running instance then counted as later, as a second tester showed. The
  devices' own clocks now order those. Against an undated intent of that release's peers, only an action of the last 4 s counts.

A pending mute, pause, cancel or leave is always kept. A replaced device that is cut off still accepts actions, so its mute may be the
newest choice, and a needless mute is visible and harms nobody's privacy.

**Cost.** `Action` and `Intent` have new fields, which earlier releases ignore. An unmute on a device that was already replaced, and did not know, must
be repeated if the other device has made any choice.

**Tests.** `TestOfflineUnmuteDoesNotUndoALaterMuteOnAnotherDevice` in `internal/harness/simulation`.
`TestOfflineUnmuteUndoesAnEarlierMuteOnAnotherDevice` guards the opposite order. The two later faults have
`TestUnmuteOutlastsTheLateCommitOfAnEarlierInstanceOnTheSameDevice`, and `TestOfflineUnmuteIsOrderedWithoutTheClustersTime` in `internal/peer/engine`.

**With a peer of the earlier release.** An independent model tester found that such a peer copies the store's hash and the time, as unknown fields, into its own intent.
The first device then took that later mute for its own, and undid it. The hash now ends in the generation that set it, and an intent of another generation
counts as undated. `TestUnmuteYieldsToAnIntentThatAnEarlierReleaseCopiedFromThisDevice` shows it.

**Superseded.** [A successor that cannot prove the latest choice](unproven-choices.md) now starts muted and paused, and says why.
