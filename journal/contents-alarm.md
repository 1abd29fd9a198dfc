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

## Faults that were learnt as usual

Three kinds of fault became usual without a word. Each has a test that failed first.

**A fault that only the longer windows can show was learnt from the shortest before those had judged it.** I had taken the board of the failing test for one with a hit every few seconds. It has 25 a second. But its amplitudes span two octaves, so a halved gain moves only 53% of its entries past the slack, and 4 s of them fall just short of the threshold. By the time a window of 32 s was full, a third of the usual counts were faulty.

| Option | Outcome |
|---|---|
| Compare it with its likes for ever | Not built. Its sound amplitudes are broad and theirs are narrow, and a third of its entries already lie outside theirs |
| Learn nothing from a window that is beyond the tolerance, significant or not | Not built. A board that begins with its likes' counts, or with a burst, would never learn its own |
| Also compare the longer windows with each row's first counts, and go back to those at the first difference | It lost one fault that had been found, since 200 entries prove less than 850 of which most are sound |
| **The same, but take the stronger verdict, and go back only once there is a finding** | Chosen |

Sixty new seeds were played into the watcher, with 16 to 480 boards and up to a tenth of the events busy in trains of up to 2 s. Each had 15 healthy minutes, and no form raised an alarm in any. Each then had an inner muon board's gain halved in second 41, 100 or 180, and was watched until second 1,100.

| | Named within 37 s | Within 109 s | Later | Not named |
|---|---|---|---|---|
| Before | 52 | 1 | 2 | 5 |
| Going back at the first difference | 52 | 4 | 1 | 3 |
| Chosen | 52 | 4 | 2 | 2 |

The two that are left were halved in second 41, on a board of a detector of 480 that has about three entries a second. Its first 200 are then partly faulty.

**A board that failed as the luminosity rose was learnt with the new luminosity.** The band for the luminosity must reach back to "no change", for boards that have only noise, and so it also covers a board that halves while the others double. Learning each board's response to the luminosity was rejected on paper: noise plus collisions is no power law, and a wrong fit names sound boards. Instead the counts of earlier luminosities are kept, 20% apart and up to 128 KB for each histogram, and the nearest are taken up again. In the test the luminosity decays to half, and the next fill begins within 10% of the last one's peak. The halved board is named within 21 s. The generator cannot vary the occupancy, so this has been tried only on made-up counts.

Two cases stay, because no rule on these counts can decide them. A board that stays as it was while the others double for the first time gives exactly the counts of a sound board that has only noise. And an eighth of the boards that fall to 40% with the luminosity give exactly the counts of a crate that fails. The input rate could tell the second pair apart, but a failing crate can lower that too, and a false alarm costs less than a hidden fault.

**A crew that acknowledged a fault made it usual in the next run.** Acknowledging is what one does with every alarm, so the manual's warning was no guard. It now takes `acknowledge --usual`. The price is that a fault which is left standing keeps its histogram from learning a new luminosity. A board whose gain was meant [was still named in every run](checks/the-manual.md#three-parts-that-had-just-changed), until the watcher recorded it as apart from its kind.

## What it cannot see

- A change in size or occupancy that over a quarter of the boards share. That is taken for the luminosity.
- A fault in a real detector that was there from the site's first event, unless a histogram names a sound run.
- A shift of less than about a quarter, in the built-in histograms. A gain of 0.7 was named in 13 s.
