# The test of cleared site data failed once

**Found by** a model developer.

**How it showed.** On a busy machine, it timed out waiting for "Paused by the technician". The page showed the file as received.

**Cause.** The file of 2 MB takes 2 s, and its first save is shown after 1 s. It completed before the click on Pause, so the test never
reached its fault.

**Fix.** The file has 16 MB. The fault and the assertions are unchanged.

**Cost.** None, since the transfer is paused after its first save.

**Tests.** "a call and its files continue after the receiver's site data is cleared", in `durability.test.ts`.
