# A photo that is sent on while it is uploaded

## Problem

The SFU offered a file only once it was stored, so an expert got a photo of 2 MB about 1 s later than in a call without storage. That second was the whole second transfer.

## Options

| Option | Problem |
|---|---|
| An ordinary transfer from the upload's start | Each pause of the upload is a stall or `storage_backpressure` at the expert. The next SFU would find a record without a source and fail it, and the registry would then answer every later offer with that failure |
| Reading chunks from the bucket as they become durable | They are stored once a second, so the last second still follows the upload |
| **A provisional transfer from memory** | Up to 128 MiB of an SFU's memory, and a feature bit, because earlier devices would show `registry_unavailable` meanwhile |

Only the last was built. A provisional transfer already has the needed rules: the application hears nothing, nothing is published without the registry's record, and a restart or a withdrawal deletes it.
Every failure therefore falls back to the ordinary transfer of the stored file.

## Results

`BenchmarkStoredPhoto`, real processes on two busy cores, seconds after the direct call's photo:

| Link | Before, one run | With the prefetch, two runs |
|---|---|---|
| Cellular | 1.0 | 0.19, 0.18 |
| LEO satellite | 0.9 | 0.08, -0.05 |
| Geostationary satellite | 1.2 | 0.56, 0.25 |

The upload must still be verified, published and listed before the offer, and a distant bucket lengthens that.

The checker's rule that all segments belong to a recorded transfer failed in 2 of 40 random scripts, whose prefetch never got a record. It now exempts what an SFU sends, and requires instead that no such file is published.
