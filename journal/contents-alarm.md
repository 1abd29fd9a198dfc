# An alarm when the contents change

## The problem

A trial as a trigger group halved one board's gain for 45 s. A protected line lost a tenth of its events for good, and the banner said "live time 100%". The fragments were well formed and their payload kept changing, so no check saw anything.

The aim was to name such a board within 30 s at 5,000 events/s, and to stay silent through 20 healthy fills of 480 boards.

## Where the counts come from

| Option | Outcome |
|---|---|
| A built-in algorithm with a row for each hit, declared in the reference menu and computed aside | Not built. It needs a further process on every farm node, at up to 1% of the workers' time, and a draw in stage one for every event. A site at version 2 refuses a menu with `histograms`, and an older release lacks the algorithm |
| Sums of sizes in the heartbeats' tallies | Not built. Each heartbeat would carry every board, and nothing would be drawn or kept |
| Built-in histograms, which the builder fills from a few events a second | Chosen. They are merged, stored, drawn and exported like any other, and one set of tests serves all |

Each board gives one entry for an event: its size, its hits in time, or its mean amplitude. Entries are therefore independent, which those of single hits are not, since one shower has hundreds.

A sample of 480 boards takes 77 µs (`BenchmarkSampleBoards`, on a loaded machine). A node takes at most 40 a second, which is 0.3% of one core, and about 8 a second in a farm of twelve. Judging does nothing for them, so the cost does not grow with the rate. That is a computed bound: the top rate was not measured with and without them. A farm of four gave 61 samples a second while its nodes were being killed.

There is one new standing cost. Every run now has histograms that change all the time, so control commits up to 100 KB a second of them.

## The tests

A significance alone would raise the alarm for any real detector, given enough events. So each test has a tolerance, and only what exceeds it counts. Shapes are compared by Kolmogorov's distance, with Smirnov's bound, and counts with Chernoff's. Neither assumes a distribution, and the threshold rises with the logarithm of the number of boards.

Each part was taken out by itself, and the package's tests were run:

| Without | What goes wrong |
|---|---|
| A band for the luminosity | Steps in the occupancy name sound boards |
| The band's reach back to "no change", leaving only the median | The tenth of the boards that have only noise are named at a step |
| The allowance for the distance that the boards share | A step by a factor of 50 names sound boards |
| Learning afresh once the luminosity has moved | The band stays wide, and a board's halved size is missed after a step by a factor of 4 |
| An end to learning | A gain that drifts by a third in 50 minutes becomes usual |
| The third window in a row | A burst of 7 s is named |
| The tolerance | The same test fails |
| The longer windows | A dead bin with 16 entries in 4 s is never found |
| The comparison with like boards | A gain that is wrong from the first event is never found |

Four of these first passed every test, so the tests were too gentle, and were made harder.

The last run is not the default reference. If a fault lasted through that run, it would raise nothing, and its repair would raise the alarm for a whole run.

## Results

These fills had 480 boards, events of 120 KB, 8 readouts and 4 farm nodes, on three cores. Each was its site's first run, so none had a reference. A farm node was killed for 3 s every 9 to 11 s. The status was read once a second.

| Fills | Outcome |
|---|---|
| Four seeds at 5,000 events/s, in which 16 boards of the tracker, both calorimeters and the muon stations had their gain halved, four of them from the first event | All were named, after 10.6 to 16.8 s, and no other board. The one that was repaired left the alarm within 5 s |
| 20 healthy seeds of 40 s. Each had three phases drawn from 300 to 2,250 events/s, a change of menu every 12 s, and 0.5% to 5% of its events busy in trains of 20 to 3,000 | No such alarm. Each had sampled over 2,000 events by its 35th second |

The healthy fills were short and slow, so that two could run at once. The sample does not depend on the rate, but they were too short for the longer windows to raise anything. The trials further down were long enough for the second length.

The generator's luminosity changes only the rate, and not the occupancy. So the allowance for the luminosity has been tried only on the made-up counts of the package's tests.

## Where it does worse

The generator was also played straight into the watcher, at 50 samples a second. There were 60 seeds, with 16 to 480 boards, and up to a tenth of the events busy in trains of up to 2 s. Each had ten healthy minutes, and then one halved gain in the outer layers.

- 56 named the board after 13 s, and one after 21 s.
- Two had not named it after 30 s. Both had a tenth of their events busy, in a detector with few bytes for each board. The generator then leaves the inner muon boards no noise, so they seldom have a hit and the longer windows must find them. For the same reason the package's test halves a board of the outer station, after a first form of it missed one of the inner.
- One raised a false alarm, after 41 s. It had 16 boards, and a tenth of its events were in trains of 2 s. A station is then one board, which every busy event hits, and trains can fill much of three windows in a row. None of the 30 seeds with 480 boards raised one.

Another 16 seeds made a fifth of the boards hot, to see if boards of one kind stay alike. None raised an alarm in two minutes.

## What it cannot see

- A change in size or occupancy that over a quarter of the boards share. That is taken for the luminosity.
- A fault in a real detector that was there from the site's first event, unless a histogram names a sound run.
- A shift of less than about a quarter, in the built-in histograms. A gain of 0.7 was named in 13 s.
