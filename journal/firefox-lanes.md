# Firefox as a sender

The benchmark's first Firefox cases found four faults. Figures are single runs on a busy machine.

| Observation | Cause | Change | Result |
|---|---|---|---|
| Files at 3.6 of 20 Mbit/s and 2.0 of 10 | Twelve lanes carry at most 10.7 Mbit/s. Their pools hid that for a second, and then 11-17% were dropped | 24 lanes | 8.6 and 7.7. Without a file, CPU was 145 / 77% against 147 / 79% |
| 6-7 s of silence in 30 s | The rig: Firefox's mock audio device ran 4% slow when idle, and probably more under load. It also clocks the lanes | PulseAudio in the benchmark | No silence; 16.7 of 20 Mbit/s |
| 13-21% loss in a route's first second at 600 ms, and 35 s to reach the link's rate | First guess: no round trip is reported, and the default is 300 ms | The DTLS handshake's duration | Still up to 39%, on a lossless link |
| The same | Writable streams take turns, so a burst over three lanes arrived as 5, 10, 21, 6, 11, 22 | One write at a time, and one lane until its pool is empty | No reordering and no loss in three calls |

With packets over 300 bytes dropped, the recovery test freezes for 0.4 to 1.5 s in Firefox. Its fake camera shows one colour,
so few packets are large, and the sixteen losses that mark a route as blocked take that long. With the benchmark's scene and
its limit of 1,000 bytes, recovery took 0.26 s.
