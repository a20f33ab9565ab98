# Bug 93: a clock that counted from 1970 broke the call

**Found by** an independent model tester.

**How it showed.** With such a `Config.Clock`, a third of the frames arrived and no file did.

**Cause.** A report's times are limited to 34.8 years. Readings of centuries also reached the value that stands for "never",
and the engine assumes positive ones.

**Fix.** If the first reading is negative or above ten years, `Connect` counts from it, for the engine and the transport
alike.

**Cost.** One subtraction for each reading of such a clock.

**Test.** `TestClockMayHaveAnyOrigin` in `client`.
