# Idle links and slow start

## The problem

Linux halves a connection's congestion window for every 200 ms in which it sends nothing, down to ten segments. On a large farm, a readout's link to one builder is often idle for that long. The next piece then goes out in several small bursts, and each costs a trip through the network code at both ends.

The machine-wide setting `tcp_slow_start_after_idle` turns that off. We wanted the same effect without asking operators to set anything. **No way that we found gains anything in a whole fill, so links still restart.**

## What there is to gain

One thread sent pieces over 60 links on a veth pair at an MTU of 1,500. These are median µs for a piece at both ends together, with its packets in brackets.

| Idle for | Piece | Cubic | Cubic with the setting off | BBR |
|---|---|---|---|---|
| 0.28 s | 58 KB | 41 (7) | 26 (3) | 24 (3) |
| | 175 KB | 69 (11) | 53 (7) | 52 (7) |
| | 500 KB | 131 (19) | 124 (17) | 131 (17) |
| 1 s | 58 KB | 60 (11) | 25 (3) | 24 (3) |
| | 175 KB | 88 (17) | 50 (7) | 50 (7) |
| | 500 KB | 160 (27) | 126 (17) | 120 (17) |

So a restart costs up to 38 µs, whatever the piece's size. With [slices of 240 MiB](larger-slices.md) at 60,000 events/s, that is half a core of 32. With slices of 28 MiB it would have been several times as much.

## BBR

BBR is the only stock controller that does not restart, and a socket can choose it. The table made it look like the answer. That was a wrong guess.

| Test | Cubic | BBR |
|---|---|---|
| Share of a shallow port of 1 Gbit/s, with 48 readouts on six crowded cores, one run each | 89.7% | 58.6% |
| CPU-s/GB of readouts and farm, in the fills of [larger slices](larger-slices.md) | 4.53, 4.47, 4.52 | 4.59, 4.74, 4.96 |

We think that BBR paces each link by the share of the port that the link last had, and that its timers cost what the restart did. Commit `a7e3aa32` used BBR only on fast ports with room, which avoids the first loss. The second row is for that version, so the next commit removed it.

## Not built

- Sending a byte on every link each 200 ms would cost more wake-ups than the restarts do.
- Giving all slices to a few builders would keep their links busy, but would make slices queue while the rest of the farm is idle.
- Kestrel could change the machine's setting itself if it ran as root. That would alter every other program's connections.
