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

**Left.** No copy exists if both pages close at once, or if the expert reloads during an outage in which the pause began, as an independent model tester showed.
The technician then points at a picture that the expert lacks. A test of the second case is expected to fail.

Two fixes were considered, and neither was built. The technician's preview holds a picture that was never sent, and after a reload one from the pause itself, so sending it would
override the pause. The expert's page could store its last picture when it closes. That leaves a camera picture in the browser's storage after every call, and needs a
further message, so that a stale copy from an earlier tab or call is never shown or sent.
