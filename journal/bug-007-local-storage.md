# A killed browser lost chat, selected files and Keep

**Found by** an independent model tester.

**Symptom.** After Chromium was killed, the receiver had 5 of 20 delivered chat messages, the sender listed 12 of 200 selected files, and a
file that the user had kept was evictable again.

**Cause.** All three were in `localStorage`, which Chromium writes to the disk up to a minute late.

**Fix.** They are committed to IndexedDB with strict durability. `localStorage` stays in front, because only it can be written by a closing
page and beyond the quota.

- A chat receipt waits for the commit, which is repeated while storage is full. Before, it was sent even if storing had failed.
- A file's copy starts only after its import is recorded. One selection is one transaction.
- **Keep** is a deletion, which IndexedDB accepts beyond the quota. A mark that is only in `localStorage` counts only for pages that were open
  when it was set, since an older one may be a mark whose removal was lost. A durable veto was rejected, because it needs quota.
- A mute or pause with full storage had the same fault. It now also overwrites the record's copy in OPFS. That copy does not exist if storage was
  full before the session's first start, and no web interface can then write durably.

The first version read the chat after the pointer had added its message listener, which then consumed the waiting chat messages. An independent
model tester found that on a slow disk. The page now reads its records before it adds any listener.

**Cost.** A receipt waits for one sync. Marks of earlier releases are dropped, which only keeps files. `setStoredFileEvictable` returns a promise.

**Tests.** The three tests on chat and on a killed browser in `web/test/browser/durability.test.ts`. The tester's script for **Keep** now has to press
**Mark as saved** after the download.

## Storage that is full before the session starts

**Partial fix.** What fills the quota is usually an earlier call's files. Every session now allocates one spare file of 8 KiB for the origin, and a session that cannot
create its own copy overwrites that. It holds the newest such session only.

**Fix where nothing can be written.** If storage was full before the origin's first session, or in Firefox, only `localStorage` accepts a choice, and it has no sync. A new instance
that cannot write its record, or whose newest state is only in `localStorage`, therefore starts muted and paused. It does not after a reload or a takeover from a running tab, because the
browser has then not been restarted. A mark of a clean close alone would not show that, since a crash can lose its removal. The mark must be newer than the page's navigation.
At first any tab with the session's lock counted as running. An independent model tester opened two tabs at once, and the second replaced the first before that had muted.
A tab now takes another lock once it has stored its first choices.

**Cost.** On such storage, the first start and each start in a new tab need a click on Unmute and on Resume video. That can undo the opposite choice, which exposes nobody.

**Still open.** The crash erases every trace of the choice, and space is freed before the next start. That browser is then the same as one that starts a first call, or whose last choice is
the stored one. Only muting every start would cover it.

**Tests.** Those on a mute in `web/test/browser/offline-storage.test.ts`. The one that frees the storage is expected to fail.

**Later.** [A marker whose deletion needs no space](unproven-choices.md) covers that case, unless the instance never reached the registry.
