# The two users pointed at different paused pictures

**Found by** an independent model tester.

**How it showed.** After a pause during an outage, the ring was on pictures 4.5 s apart. After the technician's reload it was on a new
picture, and after the camera had reopened it was on a moving one.

**Cause.** The technician's preview simply stopped when that page learned of the pause, and a new track restarted it.

**Fix.** The expert's page sends back the picture that it shows, and the preview shows that until the resume. Each request has an ID, so the
answer for an earlier pause is ignored. Keeping recent frames at the technician was rejected: that page does not know which one was
presented last, and loses them at a reload.

The first version detected a new picture by `getPictureAge`, and failed once in about ten runs on overloaded cores. That age can already belong to a picture
that the element has yet to show, so the page now compares the element's pixels. With pictures delayed by 600 ms, 3 of 3 pauses differed before that change, and none after it.

**Cost.** One message of at most 16 KiB for each pause, which is 2 s at 64 kbit/s, and chat waits behind it. The technician's copy is less sharp than the camera's
picture, and the ring is on the local picture until the copy arrives.

**Test.** `web/test/browser/paused-picture.test.ts` requires equal time stamps in both pictures.

## The expert's reload

An independent model tester suspected that an expert who reloads during a pause has no picture. That was so: the new page had received no frame, and could show no ring.
It now asks the technician's page for the JPEG that its predecessor sent, and shows that over the video until the resume. The camera's own picture is never sent, since the
video is paused. A first attempt took `readyState` for proof of a picture, which sound alone also raises.

**Cost.** One more message of at most 16 KiB for such a reload. The same test covers it.

## The expert's reload in the outage in which the pause began

**Found by** an independent model tester. The expert had no picture until the resume, and the technician pointed at one without being told.

**Cause.** The first expert page never heard of the pause, so it sent no JPEG, and the reload destroyed the only copy.

**Fix.** The expert's page stores its picture in `sessionStorage` when it closes. The technician's page answers a request that it cannot serve with a further
message, and only then does the reloaded page show its copy and send it. The technician's copy thus takes precedence. A stored picture counts only if it was written after the new page's
navigation began, which excludes a restored tab. Until an answer arrives, the technician's page says that the expert does not see the picture.

Sending the technician's preview was rejected: it holds a picture that was never sent, and after a reload one from the pause itself. The stored picture has reached the expert before.

**Cost.** A tab that closes during a pause or an outage leaves one picture in its `sessionStorage`, which a browser may keep for restoring the tab. A healthy or ended call leaves none.
There is no copy if the expert continues in a new tab, if storage is denied, or if the pause begins during the reload of a healthy call. The technician is then told.

**Test.** `web/test/browser/paused-picture.test.ts` reloads twice in the outage, in both browsers, and then loses every copy.
