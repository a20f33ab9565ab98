# The SFU redacts each upload before it stores it

An offline device cannot know of a stop or of the experts' pause. The assembly omitted what it captured then, but the uploaded segments kept it:
150 pictures for 10 s, and 5 or 6 on a satellite link without any outage. The options were compared by reasoning.

| Option | Problem |
|---|---|
| The SFU tells the device the intervals, and the device deletes them | Devices of release 978e3fca would still upload them. A chunk's name has no times, so a later instance would have to parse and rewrite its buffer, in an engine at its size limit |
| A signaling node rewrites the segments later | The originals stay for the whole call, and each rewrite races with assemblies |
| **The SFU filters an upload at its publication** | The original is in the transfer's chunks while it runs, and its bytes cross the uplink |

The filter is the assembly's own rule, so a segment has nothing that the files omit for privacy. That rule needs the pauses and the clock origins that
earlier SFUs have seen. Reading their live segments would cost 675 MB for each hour of each call, at the moment when an SFU has died and all its devices upload.
So an SFU stores a small *timeline* beside each segment that has news of that kind. Only a predecessor of release 978e3fca has its whole segments read.

Two rules are stricter than the assembly's:

- A capture time is early by the delay from the SFU to the device, so 0.4 s before a stop or pause go too.
- A dead SFU loses up to 4 s of a pause, and nobody observes the seconds until its replacement. A successor that finds the experts paused counts the pause from 15 s before its takeover.

A withheld segment was also kept whole, under `withheld/`, where no assembly reads. It is now discarded.

The tests on virtual time interrupt an outage with a stop or a pause, on a cellular and a satellite link, and kill the SFU 1 s into that, during it, after it or never.
No picture of the interruption is in any object. The test of an operator's end during an outage had required pictures up to 0.5 s after that end, which was the same leak.
It now requires every picture up to the end, and none after it.
At first every upload came out empty: the fixture's registry lived in 1970 and its SFU in 2000, which no earlier test had compared.
So the filter, like the files, depends on the nodes' clocks, and now irreversibly.

## A pause that outlasts its SFU

An independent review found that the 15 s assume a prompt replacement. With the registry unavailable for a minute, 689 pictures from 46 s of a pause were stored,
although the dead SFU had stored its start and the successor found it running. An SFU now flags each part of the pause whose end it has not seen, also at its own shutdown,
and the part that it inherits. The redaction and the assembly join the two. If the experts resumed and paused again while no primary SFU ran, an offline device's pictures
from between are lost. A longer fixed time would have cost pictures at every takeover.
