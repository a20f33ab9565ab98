# Recorded calls in scenarios and the checker

## Decisions

**The checker reads segments and the device's buffer.** On a slow link the upload follows the call, so "the storage has every picture" is no invariant. "The storage or the buffer has it" is, and `recorded_ratio` measures the upload.
Model frames cannot be muxed, and a segment is the stricter test for a pause. Pictures are dated by their payloads, so a wrong timestamp hides nothing.

**Recording frames have their full size.** Live frames in the simulation elide their bytes, but an upload's size is that of its chunks. The SFU's limit of 16 MiB is therefore reached only on real time.

Three mutants prove the rules: a device that deletes unstored frames, one that records its pause, and one that records its mute.

## With and without the recording

Virtual time, `experts: 1`, seeds 801 and 802. The flap had 86 calls, 80% of them affected, and `everyday-links` 130. With so few calls a 99th percentile is a maximum.

| | Without | With |
|---|---|---|
| Flap: goals met of 16 | 15, 16 | 15, 14 |
| Largest excess freeze, s | 0.11, 0.10 | 0.12, 0.15 |
| Median `saved_kbps` (goal 1,000) | 954, 1,019 | 826, 846 |
| Median overhead outside the flap (goal 1.2) | 1.126, 1.195 | 1.122, 1.207 |
| `everyday-links`: goals met of 21 | 10, 10 | 10, 10 |
| Excess freeze on Verizon, s (goal 1.5) | 3.2, 1.0 | 2.9, 1.9 |
| Gaps behind a policer, s (goal 2) | 1.6, 3.0 | 1.4, 1.1 |
| Median video on AT&T, kbit/s | 793, 801 | 766, 779 |
| `fresh_ratio` on the narrow satellite link, 5th percentile | 0.80, 0.77 | 0.70, 0.72 |

Three goals changed from met to missed and one the other way, all on the second seed. The files' rate and the narrow satellite link are worse on both seeds.
Files with the whole rate of a cellular or LEO link lose at most 4%, and many at shared sites 10 to 50%. The likely cause is that a buffer's upload has the lowest priority only within its device, and competes as an ordinary flow with a neighbour's file.
Eleven goals of `everyday-links` are missed through an SFU without a recording too. They were set for direct calls, and a viewer's stall behind a pausing downlink is 4 to 5 s instead of at most 1.
