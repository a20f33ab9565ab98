# A moving picture was recorded as a freeze

An independent model tester cut the expert's signaling during a freeze of 3 s. The picture then moved for 40 s, and the hang-up recorded one freeze of 43 s.

**Cause.** Once a freeze was open, only the expert's report could end it. The leader ignored the newer pictures in the field peer's reports, and kept applying the expert's last one.

**Fix.** While the expert is silent, a later picture in the field peer's report ends the freeze. The leader records no estimate for it, because that would displace the expert's exact record.

**Cost.** If that expert never has signaling again and no later instance starts, the freeze has no record.

**Test.** `TestFreezeIsRecordedOnceWhateverFollowsIt`, where the picture moves.
