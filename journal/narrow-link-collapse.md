# Congestion collapse after a fall to 64 kbit/s

**Problem.** The eight narrow sessions of `speech.yaml` heard 63% of their words within 1 s (goal 95), and one lost 11%. Eight sessions
say little: on 96, the mean was 89.3% before 048d8b0, 90.4% at e8733bb and 88.6% at 35cf717, so no recent commit had made it worse. About
one session in twenty collapsed for a minute or more. All figures are from virtual time at a byte scale of 0.02.

## Cause, from packet traces

1. Beside speech on a narrow link, video leaves one packet at a time. Only a burst shows the link's rate, so the estimator kept a rate from before
   the fall, of 0.4 to 6 Mbit/s, and concluded that other flows took the rest.
2. Speech and reports ignore the rate, so a drain did not empty the queue. The flow began to compete with itself, and counted its own queue as part of the route.
3. With the queue hidden, lost bytes counted as capacity: 200 kbit/s on a link of 64. The loss brought parity, and parity more loss.
4. The full queue dropped large packets, which looked like an MTU black hole. A blocked route restarts at 400 kbit/s with each report, and only a
   probe of the whole base size could unblock it. One session sent 620 kbit/s for 90 s.

## Options

Cells are the timely words of 96 sessions in percent, on one seed unless two are given. The video got 9 to 11.6 kbit/s unless stated.

| Option | Mean | p5 |
|---|---|---|
| None | 88.6, 89.0 | 36, 64 |
| The video's window follows the rate instead of the capacity | 91.4 | 59 |
| Speech and reports count against the video's pacer | 95.2, with 3 kbit/s of video | 80 |
| Speech waits its longest interval on a narrow route | 85.4 | 56 |
| Video waits for the next speech packet | 97.5, but frames of the corpus's `narrow` family were 18 ms later | 83 |
| A: waiting speech leaves ahead of any video, which makes a burst | 96.8, 94.7 | 84, 80 |
| B: lost bytes count only as far as they fit between the arrivals at the link's rate | 95.1 | 79 |
| C: the arrival of a size that was lost unblocks a route | 89.2 | 54 |
| A and B | 97.6, 98.5 | 93, 92 |
| A and B, and the link's rate survives the start of competing | 98.4 | 91 |
| A and B, and D: a drain fails only if the recent spacing also shows other flows | 98.9 | 94 |

A to D are kept. C adds nothing to the mean, but with A and B it shortened the one remaining collapse, so that no word was lost.
On 500 held-out cases of the `narrow` family, the mean stall fell from 1.12 to 1.02 s. That family starts on its narrow link, so it had never shown the
collapse. `TestSpeechStaysTimelyAfterAFallToANarrowLink` does: 79% before, 98% after.

A mean of the link's rate that forgets within 2 or 5 s did not replace D (94% in that test).
