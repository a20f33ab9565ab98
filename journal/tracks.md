# Several video tracks in one session

**Problem.** A call had one picture, from the technician. Surveys have a drone beside the phone, and experts want to show a drawing. A second session for
each source would have competed with the first for the uplink, needed its own admission in a storm, and had its own pause.

All figures are single runs in virtual time with model encoders at 15 frames a second, and a round trip of 70 ms unless stated.

## Decisions

**The camera is the first track.** The engine's source, sink and forwarder moved into `track.Send` and `track.Receive`, and the data plane's sender, planner and
receiver into `SendTrack` and `ReceiveTrack`. After that move, 60 seeds of the simulation gave identical coverage counts and virtual durations, and four seeds had the same
number of allocations within 0.02%. The difference in CPU time was within the noise of a busy machine.

**A track's report is a nested heartbeat.** The same code then fills and reads the camera's fields and each track's, at a device and at an SFU. The alternative was a
reliable message for each change, which needs an order against frames and a reset at each restart. A heartbeat repeats the whole state, so it needs neither.
Four labels do not fit 320 bytes, so one description at a time is repeated until the other peer lists the track. A report that does not fit is omitted, and evidence then expires.

**An ID is a hash of the role, the store and the label,** and an index from 1 to 4 exists only on the wire. With the index as the ID, every restart and every change of
SFU would have needed the application to subscribe and choose again. Frame numbers continue across the tracks of one index, so a late frame of an earlier one is dropped.

**The session's evidence is the main track's.** Keeping recovery on the first camera and only masking the status was simpler. But a hung first camera would then have
stalled a call whose expert watches the drone, and a frozen drone would have started no recovery and left no freeze record. The mask still exists for two cases that the
evidence misses: a picture that was just chosen, and the technician's choice among the expert's tracks.

**The rate is divided after all other rules,** so files, speech and fades treat all tracks as one.

| Each change by itself | Without | With |
|---|---|---|
| 75% for the main one of three tracks, against equal shares: its rate on 600 kbit/s; on 150 | 172; 42 kbit/s | 394; 94 |
| Lending: a second track beside a main one that uses 160 kbit/s of 1.5 Mbit/s | 140 kbit/s | 1,152 |
| No lending while all frames together are 100 ms behind: the worst age of a main track that starts, on 150 kbit/s; on 600 | 277; 200 ms | 244; 201 |

The last rule was removed again, because the main track leaves first anyway. Without lending, the second track got far less than its quarter of the link: the estimate does not rise above what is sent.

**The SFU subscribes only while a viewer does.** That costs a new viewer a round trip to the publisher, and saves the uplink. With one of three viewers on 300 kbit/s, that viewer's
main track continued on thumbnails with gaps under 0.8 s, from 3 s after the drop, and another viewer kept 98% of their rate.

## Failures and wrong guesses

- The check for a thumbnail decoder moved from the data plane into the engine. The simulation was identical, but two seeded tests of the data plane, which have no engine, failed on main until it moved back.
- A random test of 150 seeds found one session that was healthy again before any frame of a new epoch: the technician's frozen main picture had been unpublished. The mask now ends only with such a frame.
- The checker bound every sender of frames by what the field peer knew, and so blamed an expert for frames that were sent before the pause could reach it.
- The browser reopened the first camera whenever the session said `capture_frozen`, which may now be about another track.

## What stands in the way

- A choice of a track that does not move yet opens a wait attempt, and a switch of legs shows such a main picture as `recovering` for up to a second although it has not frozen.
- A forwarded camera keeps its bitrate whatever its share is. Giving it its rate first would starve the main picture.
- The essential rate of a crowded site counts only the main track.
- Freezes are recorded only for the expert's main picture. Scenarios and the load test have no tracks.
- A browser decodes and encodes all tracks in one worker. A phone's cost of that is unmeasured. A still screen is encoded again about 9 times a second,
  and on three busy cores a screen 1,920 pixels wide was sent at 720 to 1,440.
