# The engine's cost in a browser

## Problem

A browser used 50 to 80% more CPU than a plain page. By thread, the difference at the expert was the engine's worker
(21% of a core) and the audio worklet (5%); the peer connections' threads cost no more than the plain page's one. So lanes
were not the cause, which had been the first guess.

Figures are shares of one core from a sampling profile of the expert's worker, 10 s each, on a machine at about 1.5 times
its cores in load. The calls were at 640×360 with sound in both directions.

## Options

| Change | Result |
|---|---|
| Before | 14.2% in the module, of which 4.3% was the dispatch of `syscall/js`: its scheduler round and finalizers |
| `advance` as a `go:wasmexport`, with datagrams in the module's memory | 10.4% in the module, with twice the received bytes in that run. Chosen |
| At most one advance in 3, 5 or 10 ms | 230 advances a second became 155, 132 and 95, and the whole worker went from 23.4 to 24.2, 23.5 and 20.8%. Rejected: only 10 ms gains, and that hides the packet spacing that the rate controller reads |
| Inlining | Not tried again. An earlier study doubled the speed of file transfers with it, for 102 kB, or 1.7 s of a first join at 500 kbit/s |

## What remains

The rest is spread thin: 5.6% is the engine's own logic, about 2.4% the remaining calls through `syscall/js`, and about
1% each the lane's writes, the Opus decoder's calls, messages to the worklet and timers. The plain page does all of that
in native code, so no single further change reaches it.

A later profile, at ab42866 on a saturated machine, was as flat. By thread, the engine's worker took 22 to 23% of a core and the audio worklet
5 to 6% at each peer, and the plain page has neither. In the worker, the module took 9 to 12%, and no function more than 1.4%. The expert would
miss the target of 20% above the plain page even if the module cost nothing, so nothing was changed.
