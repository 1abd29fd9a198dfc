# What parking costs a short farm

## The problem

When half of a farm that is 70% busy is lost, and there is no spill, residence should stay within 1.2 s. [It did so in two runs of six](reacting-in-time.md#on-real-processes). The dispatcher first parked every event unjudged, and that carried about a fifth of what it expected.

We traced four farm nodes of one core each, at 5,500 events/s with a stage one of 300 µs, and profiled the two that survived.

- **Parking an event of 120 KB takes a builder 235 µs**: 80 to gather it, 90 to pack it, and 65 to send it twice. Building and judging it takes about 420 µs. The dispatcher's price was three fetches, or about 60 µs.
- The first two of those parts were reported as time spent writing. So the stores seemed too busy for parking, and the ladder swung between parking and prescales.
- The first slices that were parked took 400 ms to write. Their memory was grown step by step.
- A train of busy events stops a small farm's results for a moment. The dispatcher took each such pause for the possible start of a delay at a readout, and waited until an event was 0.9 s old.
- On a short farm, stage one was given a full second for each slice, however old the slice was.

## The changes

1. A builder reports the time for packing apart from the time for writing, and sizes the parcel's memory once.
2. A pause casts no doubt on a farm that was already short.
3. With no spill to count on, stage one is cut short when a slice's events are 0.75 s old, provided that it has had twice the usual time.
4. **The busy events are parked first.** They are one event in 200, and a fifth of stage one's work. That step existed only at the top level. On the rig, a farm that is a tenth short now parks under 1% of its events, and without this step it parks 17 to 21%. A farm that has lost half parks 6.1 s of beam where it parked 8.6.

Each cell is the worst residence of one run, in milliseconds. The machine's load average was over 100, and no run had dead time.

| Version | Killed | Hung | Hung with the leaders |
|---|---|---|---|
| Before | 1,393; 1,551 | Not run | Not run |
| Changes 1, 2 and 4 | 1,006; 1,676 | 1,080 | 1,235 |
| With change 3 | 1,756 | 1,042 | 1,266 |
| With a limit of its own for parking, too | 1,042 | 950 | 1,085 |

These runs are too noisy to show a gain from change 3, and the rig shows none either. The 1,756 came after the killed nodes had restarted on the two cores of the stores.

## A limit of its own for parking

Commit `8a1e1d00` measured how many events a builder can park, and used that in place of the price. Its three runs had the lowest residence. But they left 6,752, 17,113 and 15,293 events unexamined, against 2,170, 5,226 and 4,422 without it. The measurement swung between 0.9 and 3 times the beam, and at each dip the ladder turned to prescales. On the rig, a farm that is far too short then had 2.4 to 3.8 s of dead time, where it has none.

So the price stays too low. That errs towards a step that loses nothing, and the backlog still calls for the best step if parking does not carry the beam.

## The farm's load

The load was overstated in two ways.

- While events are parked, the low price makes the farm seem slow. The rig showed 175% where 140% was right. The load now keeps the speed that was measured while events were judged.
- The builders of a struggling farm fall silent and return. The load followed the builders of each moment, and since a load is the inverse of a speed, its mean was too high. The rig showed 330% where 261% was right. The speed is now averaged first. This is the likely cause of an earlier trial's 644% for 460%, which we did not repeat.
