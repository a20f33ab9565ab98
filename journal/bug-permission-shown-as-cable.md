# A camera without permission was described as faulty

**Found by** an independent model tester.

**How it showed.** While the browser's permission prompt was open, or after it was refused, the technician's page said "Check its cable".

**Cause.** The text depended only on the reason `capture_stalled`. The device's own notice covered a refusal, beside that text, and not an open prompt.

**Fix.** The advice for the camera and for the microphone also depends on the device's state.

**Cost.** A page cannot tell an open prompt from a driver that never answers, so both get the advice about the permission.

**Test.** `web/test/unit/status-texts.test.ts`.
