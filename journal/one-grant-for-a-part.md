# One grant for a readout's whole part

## The problem

A builder [keeps the bytes on their way to it within a window](traffic-shaping.md), which starts at 116 KB at an MTU of 1,500. It asked for at most a quarter of that in one grant. So a readout's part of 500 KB took 17 pieces, each of which woke both programs, and [larger slices](larger-slices.md) saved few messages.

## Options

| Option | Verdict |
|---|---|
| A large fixed window | A prototype gained a quarter, but it gives up the guard against overflow. An earlier trial had 828 timeouts in 5 s |
| The grant names a speed, and the readout's kernel paces by a timer | Rejected by arithmetic, and not built. With four parts of 500 KB under way, a speed that is 6% too high overflows a queue of 128 KiB, and one that is 10% too low misses the target for the port. A builder does not know its port's speed that well |
| **The builder limits each link's TCP receive window to its share of the window** | Kept |

With the last, the readout writes its whole part at once. Its kernel sends one packet for each that the builder's kernel acknowledges, so the port itself sets the pace. The bound on the queue is the same as before, and needs no estimate of any speed. A train of busy events cannot break it either, so such a grant needs no limit on its bytes.

## What it gains by itself

These are the fills of [larger slices](larger-slices.md), with the larger size.

| | Mean piece, KB | CPU-s/GB with packing | Without packing |
|---|---|---|---|
| Parts are cut to a quarter of the window | 35 to 59 | 5.74, 6.45, 5.85 | 4.95, 5.29, 4.87 |
| One grant for a part | 116 to 122 | 5.21, 5.36, 5.09 | 4.53, 4.47, 4.52 |

## Where it loses: a slow port that is full

The first version granted whole parts on every port. Behind the shallow ports of `bench/incast` it needed a fifth of the pieces, and dropped no packet. But it had these costs:

- A builder sent 43 packets for each event, nearly all of them acknowledgements, where it had sent 23 to 25.
- Packets that acknowledgements set off leave from many processors, and the namespaces reorder them. In one fill the readouts sent 59,000 segments again for no reason. With small pieces they sent 4,400, for two fifths of the bytes.
- Two of five fills of `saturated.yaml` had one or two retransmission timeouts, and false signs of loss shrank one window to 55 KB.

So a builder whose port is [short](packing-when-short.md), and whose window has not grown, still asks for a quarter of the window at a time. Such a port brings only about 4,000 pieces a second. A fast shallow port has been tested only against a model.

With that rule, four fills of `saturated.yaml` on an idle machine had no drop and no timeout. These are the shares of the link for the two builders that lived.

| Readouts | New | `f2fe9f4`, in an earlier sitting |
|---|---|---|
| 48 | 93.2 and 93.7%; 94.1 and 93.9% | Not run |
| 480 | 90.0 and 89.9%; 90.5 and 89.2% | 88.7 and 90.1% |

## Traps

- TCP cannot take back a window that it has advertised, and Kestrel's links began with 1 MiB. Links for grants now begin with the usual 64 KiB.
- The kernel lifts `TCP_WINDOW_CLAMP` when it revises a receive buffer. That never happened in most fills, and 472 times in one. So the builder reads the real window after each piece, sets the limit again, and cuts that link's parts as before until the window is small again.
- A window below two packets waits for delayed acknowledgements. A link over loopback has packets of 64 KiB, so on a site that also has remote readouts its parts may still be cut.
- The kernel sizes a send buffer by the bytes in flight, and a readout copies whatever the socket refuses. Readouts now ask for a large buffer if the machine allows one. One pair of fills with parts of 125 KB showed no gain from that.
- A large piece is likelier to have one reordered packet, which can look like a loss. So a large piece counts as up to four when the builder looks for overflow.
- The port's rate is measured from whole pieces. One that was granted before the measurement began is left out, since it would overstate the rate.
