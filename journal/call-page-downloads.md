# Downloads from the call page

## Problem

The page downloaded a stored file through an object URL, and said "You saved it" at the click. The browser reads such a
URL lazily from the origin's storage, so Delete broke a 1 GB download that was still running, and the file was lost.

## Options

| Option | Result |
|---|---|
| Delay the deletion by an estimate of the copy's time | Rejected on paper. It is wrong for a slow disk, and a cancelled download still counts as saved |
| `showSaveFilePicker` | Rejected on paper. It knows the end exactly, but Firefox and Safari lack it |
| Download a copy in a `Blob` | Safe against deletion, but needs the file's size again and shows no end. It is the fallback without a service worker |
| The service worker streams the file | Chosen. It sees the last byte or the cancellation, in Chromium and Firefox, and streams a ZIP archive of any size with no copy |

The worker holds a Web Lock that names the files, so every tab refuses Delete, also after a reload. Waiting for that lock
instead of refusing was rejected, because a download that then fails would lose the file. The worker still cannot see a
"Save as" dialog that is cancelled after a small file has been read, so Delete always asks.

At first a finished download made the stored file evictable, and the manual told users to press Keep after cancelling
that dialog. That left a loss behind a warning. A file is now evictable only after "Mark as saved", at the cost of a click.

## One file in 150 was named received-ID

The marker that holds a file's name is created empty and then written. A listing between the two saw the empty marker of
version 0.1, and the page kept that name in the row's button. Writing under another name and moving it would need an
interface that the store does not use yet. The listing instead skips an empty marker while its session runs and its chunk
digests still exist, and the buttons use the newest listing.
