# The test of the console without a majority failed once

**Found by** a model developer.

**How it showed.** In one run on a busy machine, a tile was not "unknown" after the page had shown "connecting unknown". 31 further runs
passed.

**Cause.** By reading: that text is the chart's legend, which turns unknown when one shard is missing. A tile rightly shows a lower bound
until the surviving node has stepped down too, which can take one more sample.

**Fix.** `TestConsoleLeadsWithFailuresAndShowsUnknownAsUnknown` also waits for the tile. Its assertions are unchanged.

**Cost.** None.

**Tests.** That test.
