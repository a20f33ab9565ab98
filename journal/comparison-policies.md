# Comparison policies

The ladder needs a comparison, and the systems worth comparing with are a VPN and an SFU.

| Option | Result |
|---|---|
| Run the real programs | They have other codecs, congestion control and topologies, so a difference would not be due to recovery |
| Compute from their constants | Gives the first reaction to a silent path (Tailscale 3.5 to 6.5 s, Jitsi and Twilio 5 to 7.5 s, LiveKit 10 to 15.5 s, iroh 15 s, Chime 25 s), but no freeze time and no load |
| **Put their triggers and timers behind the engine's `Policy` interface** | Everything else is equal. They are models and are labelled so |

Tailscale is modelled because it is the fastest, and LiveKit as a video SDK with the same resume and rejoin steps. Grants
over live paths stay on in the models: the real systems have no epochs, and without those grants a link that returns by
itself would wait for TCP backoff, a cost that only this engine would have imposed. `docs/loadtest.md` lists the other differences.

## First result

`scenarios/policy-comparison.yaml --byte-scale 0.02`, 15 sessions a class at 85 ms RTT, one run each, before any tuning.
Excess freeze in seconds, median / maximum:

| Fault | ladder | rejoin | tailscale | livekit |
|---|---|---|---|---|
| Outage of 1 s | 0.05 / 0.09 | 0.08 / 0.23 | 0.04 / 0.08 | 0.06 / 0.09 |
| Outage of 3 s | 0.04 / 0.21 | 0.04 / 0.21 | 0.06 / 0.10 | 0.04 / 0.09 |
| Outage of 8 s | 0.05 / 0.10 | 0.07 / 0.14 | 0.02 / 0.11 | 0.02 / 0.12 |
| Outage of 30 s | 0.91 / 1.16 | 1.06 / 1.56 | 0.78 / 1.15 | 0.99 / 2.03 |
| Direct route lost | 1.03 / 1.10 | 2.25 / 2.43 | 4.23 / 6.38 | 15.83 / 17.56 |
| New address | 1.10 / 1.23 | 1.90 / 2.64 | 4.64 / 6.16 | 16.30 / 17.50 |
| Decoder stopped for 8 s | 0.09 / 0.35 | 0.00 / 0.37 | 0.02 / 0.44 | 0.01 / 0.35 |
| Admission requests a session, mean | 0.30 | 3.01 | 1.00 | 0.14 |

The ladder wins where the old path is dead. Where it returns by itself, doing nothing is as good or slightly better.
A stopped decoder that restarts by itself needs no step either: the ladder spent 1.2 attempts a session on it and gained nothing.

`rejoin` does better than its name suggests, for two reasons. Admission is not scarce here, and a rejoin in this engine
keeps the active path until a new one works, so a short outage costs it admission but no time.
