# Browser memory over an hour and over 2 GiB

## Problem

Only peaks were known for a 2 GiB file, 355 to 544 MiB at the sender and 331 to 618 at the receiver, and no call had
lasted an hour. `journal/browser-benchmark.md` has the latest curves. They use PSS, which is not comparable with those sums
of RSS.

## Importing a file

| Reading each block of 1 MiB | The sender's browser, from about 340 MiB |
|---|---|
| `slice().arrayBuffer()` | A sawtooth up to 453 MiB: the blocks are collected only every 100 MiB |
| The same, detaching each buffer after use | 1,061 MiB after 700 MiB. V8 stops counting the buffers, and nothing frees them |
| A BYOB reader with one buffer (13bf88e) | Hung under frequent garbage collection: 6 of 11 reads never settled |
| The same, with the reader kept in a set (chosen) | At most 363 MiB for 2 GiB. All 400 reads settled |

## Transferring it

Both browsers grow by 80 to 130 MiB within minutes, and then return about 45 MiB. One region of the renderer fell from
54 to 4 MiB then; it is probably V8's young generation. WebAssembly memory stops at 14 MiB in the sender and 25 MiB in the
receiver. The totals rose by another 15 to 45 MiB while the rate rose from 1.7 to 2.9 MiB/s. One run cannot separate that
from growth with the bytes.

## An hour

- The first run reached 800 MiB in two minutes, 500 MiB of it shared memory. That vanished without the test probe, which
  draws every picture into a canvas.
- Chromium closes the sockets of an earlier gathering only with their peer connection. The field peer had 82 UDP sockets
  after ten faults. A path is now replaced after 500; the measured hour predates that.
- The heaps and the WebAssembly memory are flat. About 15 MiB of growth in each renderer lies outside them, and is unexplained.
- `Runtime.queryObjects` closed its target once, so the meter finds the WebAssembly memory through Go's runtime object.
