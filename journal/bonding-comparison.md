# Beside srtla and SRT on two recorded links

## Method

Real programs, built from source, sent 15 frames a second at 1,300 kbit/s through `linkmodel` in real time: the AT&T and
Verizon recordings of `recorded-uplinks.yaml` and its office link, at the same 12 offsets. The project's metrics judged
their frames. Galewright ran `scenarios/bonding-comparison.yaml` with `--webrtc-share 1`. Each row is one run, as means over 230 s.

Versions: BELABOX/srtla 37862da; Haivision/srt 562958a9 with bonding; BELABOX/srt 4b6e11b as the patched receiver. srtla had
`lossmaxttl` 40, as its README suggests.

| Program | Buffer (ms) | Stall (s) | Gaps over 300 ms (s) | p95 delay (ms) | kbit/s | Overhead | Longest shaper lag (ms) |
|---|---|---|---|---|---|---|---|
| Galewright | None | 0.32 | 3.8 | 155 | 1,276 | 1.12 | 37 |
| srtla | 300 | 5.65 | 9.8 | 327 | 1,224 | 1.20 | 347 |
| srtla | 700 | 2.19 | 4.1 | 732 | 1,271 | 1.19 | 153 |
| srtla, patched receiver | 300 | 3.36 | 24.1 | 339 | 1,114 | 1.23 | 115 |
| srtla, patched receiver | 700 | 0.78 | 2.9 | 732 | 1,260 | 1.12 | 73 |
| SRT broadcast | 300 | 7.39 | 7.4 | 451 | 1,262 | 2.15 | 86 |
| SRT broadcast | 700 | 7.19 | 7.2 | 721 | 1,262 | 2.15 | 64 |
| SRT backup | 300 | 7.60 | 14.3 | 844 | 1,251 | 1.87 | 77 |
| SRT backup | 700 | 7.53 | 10.7 | 828 | 1,253 | 1.92 | 35 |

Galewright stalls 41% as long as the best rival, at the same overhead and a fifth of its delay. That rival has fewer short gaps,
because its 700 ms buffer hides them. With 12 offsets, of which the rival stalled in three, the ratio is rough.

A second, simultaneous run of the first five rows was invalid: the machine paused for up to 2.3 s. Its stalls were, in
the same order, 0.61, 10.2, 3.6, 5.9 and 2.1 s. The rivals' rows with a high lag above are therefore somewhat pessimistic.

## What is not equal

- Every complete frame of a rival counts as decodable, and it sends no keyframes. Galewright's frames need their references.
- The rivals send at a fixed rate, whereas Galewright may lower its rate to 300 kbit/s. BELABOX's own encoder also adapts; it was not run.
- The rivals do not encrypt.

## A wrong first result

With SRT's defaults, broadcast stalled 80 and 128 s and backup 63 and 100 s, at delays of 1.4 to 2.4 s. Switching its drift
tracer off (`SRTO_DRIFTTRACER`) gave the rows above; presumably it takes a queue on one member for clock drift. The srtla rows have
the default.
