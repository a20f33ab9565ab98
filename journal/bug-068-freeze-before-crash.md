# A crash of the expert erased the freeze before it

An independent model tester killed the expert 0.25 s after a freeze of 6 s, on bfc521f. The freeze had no record, because it was stored only half a second after its end.

The changes in [freeze-reports.md](freeze-reports.md#dates-crashes-and-sleep) had already fixed it: the expert stores a freeze while it lasts, and its heartbeats name
the newest unreported one. That costs a write every 1.5 s of a freeze. `TestFreezeIsRecordedOnceWhateverFollowsIt` now has this trigger.
