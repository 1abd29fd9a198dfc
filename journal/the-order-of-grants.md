# The order of a slice's grants

## The problem

In [the brief's test](the-briefs-test.md) a builder takes about 160 ms to ask 480 readouts, because its tunnel carries about 420 MB/s. It asked them in turn, from a random one. The trace of a fill at 200,000 events/s showed what that cost.

- The last piece came 64 ms after nine in ten had, and in one slice of ten over 174 ms after. It came from the same few machines for seconds on end, whose hosts were starving them. They were asked at any point of the fetch, so their delay was added to its end.
- A release rides on the grants of later slices. With random starts, some readout is late in all of them.
- A readout's machine used 0.7 of a core at 100,000 events/s, of which the tunnel took two thirds. It used 0.42 for under half as many pieces, so much of the cost is in waking up. Its four readouts were asked at four different times.

## What was built

1. **Slow readouts come first.** A readout is slow if its recent pieces took over twice the mean. Slow readouts get at most half of the window while others wait.
2. **A wait for a slow readout counts only once the others have been asked.**
3. **Consecutive attempts begin a golden section apart,** by the dispatcher's number for them. That needs no new message.
4. **The readouts of one machine are asked in one burst,** if their parts together fit in a quarter of the window. With one readout on each machine, or with large parts on Ethernet's small window, nothing changes.

## What each gains

First on [the modelled site](a-model-of-the-site.md) of many machines, at 200,000 events/s. Five machines stop for 70 ms in every 160. The figures are means over eight seeds, with the planner of `52283076`.

| Switched on | Events in a slice | Median residence, ms | Worst |
|---|---|---|---|
| Nothing | 644 | 366 | 719 |
| The golden section | 643 | 356 | 751 |
| And slow readouts first | 790 | 370 | 738 |
| And the shorter wait | 595 | 306 | 679 |

With no slow machine, the golden section alone took the median from 279 to 276 ms, and the worst from 614 to 562. The worst varies by about 40 ms from one set of seeds to the next, so only the medians are firm.

Then on 250 virtual machines, in one fill at 110,000 events/s. The builders changed their rule every 2 s, so each had about seven turns on the same machines. A backlog carries over from one turn into the next, in the order of this table, so the times are less certain than the processor's figure.

| Rule | Nine pieces in ten, ms | The last piece: median; 90th percentile | Readout machines' CPU-s/GB |
|---|---|---|---|
| Slow readouts first | 158 | 221; 458 | 6.9 |
| Without that | 166 | 303; 639 | 7.5 |
| With it, and in bursts | 170 | 202; 370 | 6.1 |
| With it, and a window of 12 MB in place of 4 | 164 | 204; 316 | 7.9 |

The bursts were a prototype there, with no limit on their size.

## Wrong guesses, and what was left alone

- **That asking early is enough.** The third row of the first table gained nothing. The planner takes a wait for a readout off the builder's own time, even if the builder was receiving meanwhile. So it made slices a quarter larger.
- **That each slow readout could simply get an earlier turn.** Twenty slow links would fill a window of 28 pieces, and leave the port idle. Hence the half.
- **That the window limits the fetch.** Three times the window brought the same 0.29 ms for each event. Its shorter tail may be real, but that turn followed the one that left the least backlog. A larger window also risks a switch's queue, so it was not taken.
- **Judging while fetching.** Stage one takes 6 ms of a slice's 325.
- **Smaller slices.** The fetch is nearly proportional to the size, so half the size would save about 75 ms. But it doubles the messages of the starved machines, which are the limit.
- **A message for each release.** In the model's latest slices, the release now takes 30 to 40 ms. A message would save that, and cost each readout a further wake-up.
- **The short retransmission timeout.** In 11 s of a fill at 100,000 events/s, the median readout machine had no timeout, and sent 6 segments a second again beside 780 pieces. The whole fill had 4,796 timeouts for about 7 million pieces. We did not run it against the long timeout.
