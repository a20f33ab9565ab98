# The outcome of a file when the session ends

## Problem

Progress reaches 100% with the commit of `finalizing`, one publication and one round trip before `completed`. A user who
hangs up on seeing it ends the session in that gap. In 12 of 12 calls the receiver said `completed`, and the sender, the
API and the webhook said `failed`. The checker and the simulation had been loosened to accept that.

## Options

| Option | Result |
|---|---|
| The end turns `finalizing` into `completed` | Rejected on paper. A receiver that never returns has not published the file, so `completed` would be false |
| A leave waits for the finalizing transfers, and then ends the session | Rejected on paper. It would also serve peers of the previous release, but the API's end and the other user's screen would wait for a disk |
| Show 100% only at `completed` | Rejected on paper. It hides the gap from one kind of user, and the outcomes still disagree |
| The session ends at once, and the transfer stays open for its receiver | Chosen. 12 of 12 calls agree |

The receiver's confirmation is a request of its own. As a `change_transfers` it would need the current epoch and
instance, but an instance that starts after the end is never registered, and its store may be the only one that knows.

The leader fails the transfer after 15 s of the receiver's silence, not 15 s after the end. Publishing 2 GiB reads the
file again, and a test with a 25 s disk shows that the transfer then still completes. Leaving it open until the session is
deleted would avoid a second webhook, but an integrator would wait a day for a dead receiver.

A receiver could also confirm that a file is certainly absent. That was dropped: a store whose state write had failed can
have published the file and forgotten it, and the only gain was a shorter reason.

## What random faults found

Ordinary seeds rarely end a session in that gap: 6,000 of them passed the first version. With users who leave at 100% in
two of five cases, 3 of 3,000 seeds found faults in it, and 3 of 6,000 more after those were fixed. Then 20,000 passed.

| Fault | Fix |
|---|---|
| The receiver opened the link on a second device while the first was confirming, and reported a failure at once | An instance with another store waits as the sender does |
| A restarted receiver confirmed a file without reporting it again | It reports the completion that it has stored |
| A disk error in the publication was taken as a failure, although the rename had happened | The operation is repeated for as long as a confirmation is possible |

## Conflicting webhooks

After restores, 19 transfers had both a `completed` and a `failed` webhook. `sequence` did order them, but the later one
was the false one. Two changes follow. An outcome that the registry cannot know has `unconfirmed`, and ranks below any
other. And a restored session's transfers also wait for their receiver, which stores the IDs of the last 4,096 files that
it has published, so the false webhook is usually never sent.

## The three limits that the manual listed

| Limit | Cause | Fix |
|---|---|---|
| A second instance reported a published empty file as failed (seeds 6003868, 8084203 and 8090969 at a457f88) | The first guess, a race between the two instances, was wrong. In the last two seeds a user had paused or cancelled after `finalizing`. "Verified" was inferred from saved chunks, and an empty file has none | It is inferred from the record's binding to a store |
| A partial file stayed after a disk failure at the end (seed 8040185) | The outcome was stored and the removal failed, so no later instance knew the transfer | The state keeps an outcome until its last operation has succeeded |
| A crash while storing an offer or an outcome, and then a restore, left a transfer without any outcome | An offer was reported before it was stored, and an outcome left the state before the application had it | Each report waits for the state, and the last operation waits for the callback |

Later changes renumber the seeds, so `TestReceiverThatReturnsLateCorrectsTheRegistry` scripts the first case.

## The checker

An unconfirmed failure beside a published file is again a violation, unless the history shows 10 s without contact
between the registry and the receiver, or the reporting sender. Deciding "the receiver could reach the registry" from the
link model was tried on paper first. It cannot see faults of the nodes, so the rule uses the requests that were answered.
The simulation also requires that the registry ends with `completed` for every file on the disk of a running receiver.

## A source that changes after its last read

A Go sender reported `failed` for such a file, while the receiver, the API and the webhook said `completed`.

| Option | Result |
|---|---|
| The receiver waits for the sender's check before it publishes | Rejected on paper. It costs a round trip, a dead sender would block a whole file, and the source can change a moment later anyway |
| **The transfer is that of the offered digest, and completes everywhere** | Chosen. The sender's progress has `SourceChanged`, and `send` still exits with 1, so nobody deletes a file whose present content has not arrived |
