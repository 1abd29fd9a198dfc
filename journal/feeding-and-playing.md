# Feeding, large fragments and playing

A trial with 37 digitisers took 256 lines for rings, marks and reconnection, had to pose as 49 boards to stay under 64 KiB, and could rehearse only with the toy. The rejected options were weighed by argument, not built.

## One feeder

The synthetic detector's connection code became the public package. It had asked the beam's schedule for the ID at any time, which real electronics cannot answer.
The package instead remembers each block's first ID, and the mark that closed each packet. That is enough to send anything again.

| Interface | Verdict |
|---|---|
| A call for each event only | It copies each byte twice on one core, and the synthetic detector writes 7.5 GB/s from four |
| Room in the ring only | Users would still make fragments, packets and boundaries |
| **Both: `Event`, on top of `Reserve` and `Mark`** | Built. The C header has `Event` and `Mark` |

`BenchmarkOneBoard/ring`, before and after in turn, on a 32-core machine with a load average near 100. "After" includes the guarded ring reader.

| | GB/s | Board's cores | Readout's cores | Events missing |
|---|---|---|---|---|
| Before | 4.8, 4.1, 7.5 | 2.68, 2.22, 4.02 | 1.59, 1.38, 2.20 | 54 million, 68 million, 0 |
| After | 5.0, 7.5, 7.5 | 2.49, 3.94, 3.99 | 1.56, 2.26, 2.30 | 51 million, 0, 0 |

Half of the runs were starved of processors. The three that kept up show no cost to the board, and cannot tell 4% in the readout from noise.

We first rewrote `examples/ring-feeder` on the header, which broke those who copy or pipe that one file. It stays as released, and so also tests that a released driver keeps working.

## Large fragments

The length field always had 32 bits, so only the limit changed. A new fragment version would have made every driver change.
The catch is that earlier releases kept such a fragment, as damaged, in quarantined events. Readers would now find a board that the verdict calls absent, so `Sheet.AsBuilt` hides it again.

## Playing

A separate player, as a board program, would have needed its own faults, clock and audit. Instead the export takes the place of the library of simulated collisions, and event *n* is recorded event *n* mod the count.
So `bad`, the board steps and the byte-for-byte audit work unchanged. The price is that the recording is in memory, hence the limit of 1 GiB. The scenario records a hash, so that an audit of a changed folder says so.

## What writing the page found

[The page](../docs/own-detector.md) was written by following it with a new detector, outside the checkout. Its test runs the page's own commands, so that the two cannot drift apart.

- `search` took only a local cluster, so it could not find a site's top rate. It needs no coordinator: every machine hears each fill's verdict, and so chooses the same next rate.
  From reading the code, a quick machine could start the next run against nodes that a slower one was about to stop, which would look like a rate that fails. So each machine posts the number of the fill that it has reached, and the run waits for all.
- A fill on a site with its own boards silently dropped the scenario, with its faults, and took a run that nothing would end. Steering real boards would have needed an audit without the generator's truth, which `up` and `audit` already give, so such a fill is refused.
- Parquet's statistics repeated a payload six times, uncompressed: 8 MB of zeros made a file of 48 MB. Payloads now have none.
