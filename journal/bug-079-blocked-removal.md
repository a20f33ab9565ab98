# A removal stuck at seven voters while a region was down

**Found by** an independent model tester.

**Symptom.** The third removal of a working node from twelve never completed.

**Cause.** Surplus voters stay while any voter is down, so they accumulate. The rule that lets a leaving voter go anyway compared only the
working assigned voters with half of all that would remain.

**Fix.** That comparison counts every working voter that remains. A majority of the assigned nodes must still work.

**Cost.** A removal can now complete while a region is down, and the shard then has one working voter fewer. A working majority of the remaining voters is still required.

**Test.** `TestRemovalsCompleteWhileARegionIsDown`.
