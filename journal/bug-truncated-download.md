# Firefox saved a truncated download as complete

**Found by** an independent model tester.

**Symptom.** The page was closed during a slow download. Firefox saved 15 to 21 MB of 150 MB under the final name.

**Cause.** Only the page's messages kept the service worker alive. Firefox stops an idle worker, and takes the end of its stream as
success despite the `Content-Length`.

**Fix.** Firefox downloads an object URL, which needs no script: of the stored file, or of a temporary copy of an archive. `waitUntil` was rejected, because its
limit only moves the failure. Copying single files too was tried, and kept the user from moving a file off a full disk.

**Cost.** In Firefox, an archive needs its size on the disk twice, and its download starts after the copy.

**Test.** "a download in Firefox is whole although its page closes and its service worker stops" in
`web/test/browser/call-page-files.test.ts`.

**A regression of this fix.** In Firefox, a file counts as being downloaded for 2 s, but its row kept the Delete button, which was then refused.
The Firefox test of an expired link in `storage.test.ts` failed on that. The row now changes when the download starts.

**Failed attempt to avoid the copy.** Without space, Firefox got a `Blob` of ZIP headers and references to the stored files. An independent model tester reloaded
the page, which released the download's Web Lock, and pressed Delete all. The archive stopped at 8 of 40 MB, and the files were gone. The change was undone.

**Fix without space.** If the copy fails, Firefox downloads the stored files singly, ten in each 2 s. It opens each at once, so a later deletion cannot damage it. The cost is that
the user gets no archive, and a file's directory becomes part of its name. "Download all in Firefox needs no space for a temporary copy" deletes the files right after the downloads have started.
