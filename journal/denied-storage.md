# Calls where the browser denies storage

## Problem

A private window of Firefox denies the origin private file system. Chromium with site data blocked also denies IndexedDB,
Web Locks and Web Storage. `connect` failed in both.

## Options

| Option | Judgement |
|---|---|
| Keep received files in memory | Rejected on paper. The registry would record chunks as saved that a reload loses, and 2 GiB do not fit |
| Treat the denial as a failing disk | The transfer would wait out the disk timeout and blame a full disk |
| Keep the state in memory, and fail each file at once with the cause | Chosen |

Without IndexedDB, files are refused even if the file system works, because the start count in IndexedDB is what keeps
two tabs from writing one file.

State in memory had a fault: a user who muted offline and reloaded was heard again, and an undelivered message vanished.
The state of the tab's history entry outlasts a reload and works under both denials, so it has replaced the memory. It
ends with the tab, and the call page says so. An application whose own history state is not a plain object keeps that
state, and gets memory as before.

## Wrong guesses

- A probe with `structuredClone` for transferable data channels refused Firefox, which transfers them only to a worker.
  The worker now checks for the interface.
- With `ice.relay_only`, the field peer's first connection had only STUN servers, and so no candidate. Firefox then fails
  the DTLS transport too, which the SDK took for a failed handshake, and it closed the path with its TCP connection.
