# A peer that cannot read its store

## Problem

A Chromium that [started on a full disk](bug-browser-start-on-full-disk.md) had to guess. With a new store ID it failed its saved transfers; by refusing to start it
held up a call that had none. An empty cache told the two apart, unless a power loss had erased it or an earlier release had written none.

## Decision

The instance says that its store is unknown, and nobody concludes anything. The registry keeps the role's last known store. The engine answers every disk operation
with `store.ErrUnreadable`, which never counts toward the disk timeout, so the status and the refusals to the sender needed no new code.

| Once the store can be read | Judgement |
|---|---|
| Reload the page | Rejected: a Go program cannot, and a new call on a full disk had needed none |
| Start a second engine in the same driver | Rejected on paper: it costs a rejoin, and callbacks of the first would reach it |
| The running engine takes the stored transfers and repeats its hello | Chosen. The node then sends all records again, so the transfers start as in a new instance. The picture does not stop |

The instance stores no state meanwhile, not even in `localStorage`, where a state without the transfers would outrank the stored one. It therefore starts muted and paused.

**Rolling upgrade.** A node of cea17701 ignores the new field, and would take any provisional ID for a new store. So the hello has an empty `store_id`, which such a node
refuses, and a new gateway refuses it until format 5. The cost is that such a peer cannot join during the upgrade, even for a new call.

**Cost.** Freezes that the store had not reported are dropped when it is adopted.

## Cleared site data

The registry never takes back a saved chunk, so a transfer that received its lost chunks again would count them meanwhile. It now fails when the browser closes the database and the
record is missing, also while it is paused, or when its file is opened and has no digest. A paused transfer keeps its count until it resumes only if the page is also reloaded before the failure
is committed.
