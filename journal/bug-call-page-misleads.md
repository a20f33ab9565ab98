# The call page's counts, space, messages and mark

**Found by** independent model testers.

## "45 of 45 files received"

The technician reloaded while 59 of 104 files were still being copied. Those were never offered, so only her page knew of them.

| Option | Why not, or why |
|---|---|
| Announce each file's ID | Exact, but tens of kilobytes on a narrow link, again after each reload of the receiver |
| Announce the batch's total | The two pages can begin a batch at different files |
| **Announce how many are pending and how many failed unoffered, as a latest value** | Chosen: a few bytes, which the SDK repeats to a new page |

Pending files are shown beside the total, because a file's announcement and its offer arrive by different routes. A sender that announces nothing, such as `send`, may also have more files,
so the receiver never says "45 of 45". The first version said "0 of 59 files received" after the receiver's reload; a page without other files now says "59 files could not be sent".
The tester's case, repeated with 104 files of 1.5 MB, reads "45 of 104 files received, 67.5 MB, 59 failed".

## "10.7 GB left"

Chromium's quota is the usage plus 10 GiB, whatever the disk has, and Firefox's ignores the disk. Only the usage remains.

## Messages and the mark on a phone

A message was hidden 20 s after its arrival, seen or not. Counting only visible time would still lose it while the technician looks at the blade, so it stays until a tap or an answer.

The controls covered 30% of a landscape picture. Drawing the ring above them would have shown a ring on a button. The picture now ends at the controls and the open panel, and also at the messages
while it has a held mark or a warning. In landscape the controls are a column, so the picture loses 15% of its height and not 30%.

**Tests.** `web/test/browser/call-page-phone.test.ts`, and "the receiver counts the files whose preparation a reload has interrupted" in `page-robustness.test.ts`.
