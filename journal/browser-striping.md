# File goodput from a browser

Striping has since been removed; see [browser-data-plane.md](browser-data-plane.md).

## Problem

The engine paces files itself and ignores random loss, but Chromium's SCTP applies a loss-based congestion window even
to unreliable messages. At a 600 ms round trip and 1% loss each way, that window is the limit.

## Options

`npm run bench -- goodput`: 20 Mbit/s, no video, seconds 25 to 55, Chromium 156, on a loaded machine.

| Variant | Mbit/s, each run |
|---|---|
| Stock ordered, reliable channel | 0.13, 0.16, 0.17, 0.20 |
| Engine, one association | 0.07, 0.08, 0.09, 0.09, 0.16 |
| 4 stripes | 0.39 |
| 12 stripes | 0.85, 1.04, 1.08, 1.11, 1.14 |
| 16 stripes | 1.48 |
| 12 stripes, all negotiated at once, 4 kB of segments buffered on the main channel | 1.16, but heartbeats stalled and the session fell back to the relay |
| Segments dropped after 25 ms instead of 200 ms, so that the estimator sees loss and not delay | 0.08 on one association, 0.27 with 12 stripes |

A stripe is a data-only peer connection. The default is 12, the smallest count tried that reaches five times the stock
channel in the median; each costs a UDP port and its keepalives. Stripes open only once a segment has waited 100 ms, two negotiations at a
time. While any is open, the main association carries only control datagrams.

## What is left

- One association is about half as fast as the stock channel here. Heartbeats and pings share its window of a few
  packets, and the estimator probably reads each wait for that window as queueing delay.
- Relay paths are not striped, because each stripe would need an allocation.
- The Go transport does not answer stripe offers, so a browser sends to a Go peer on one association. The other
  direction is not limited, because pion's window is configurable.
