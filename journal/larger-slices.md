# Larger slices

## The problem

On one machine, 480 readouts carried a seventh of the rate that 8 did. A slice costs one grant and one piece for every readout, whatever its size, and a builder with one worker took slices of only 28 MiB. That is 58 KB for each piece.

Overload made this worse. When the machine ran short, every slice took longer, and the dispatcher cut slices to as little as a quarter so that they would finish in time. That quadrupled the messages. In two failed fills the mean piece fell from 177 KB to 29 and 71.

## The roofline of this shape

A site's processor time has three terms. These are their floors for `bench/rate/fan-in.yaml`, from [the cost of a piece](cost-of-a-piece.md) and [the probe of the bytes](parking-and-waking.md).

| Term | Floor | Cores at 60,000 events/s, or 7.2 GB/s |
|---|---|---|
| Bytes: generating, sending, verifying, judging and parking | 0.5 CPU-s/GB on a fast machine, and 1.3 on one with slow memory | 3.6 to 9.4 |
| Pieces: two wake-ups and TCP's own work, with bare sockets | 52 µs beyond the bytes | 6.1 for slices of 28 MiB, 2.0 for 84 MiB, and 0.7 for 240 MiB |
| Marks: each of 480 generators wakes itself and its readout 50 times a second | About the same 52 µs | 1.2 |

So with slices of 240 MiB, 32 cores allow about 430,000 events/s on the fast machine and 180,000 on the slow one. With 28 MiB they allow 190,000 and 120,000. Beyond 512 KiB for each piece, the second term is under a fifth of the first, and larger slices would only use up memory and residence.

Residence sets the other bound. A builder can hang at the end of a slice. Its events then wait for the gathering (up to 106 ms), the slice, the dispatcher's patience (284 ms), the slice again, and a write. To stay under 1 s with some slack, a slice may take about 170 ms.

## The rule

- A builder has memory for 120 MiB a slice with one worker, and 240 MiB with more. It sets aside only what the site's highest rate can gather.
- Slices of up to 40 MiB are sized as before. They grow beyond that as far as the builders' measured pace allows in a twelfth of the readouts' buffer time.
- That pace is the one from before any overload. It follows a quicker pace at once, and a slower one only while the site keeps up. Slices shrink under overload only if one would take a quarter of the buffer's time.

## What it gains by itself

The fills had 32 one-board readouts and 16 builders on six crowded cores, across a veth pair at an MTU of 1,500. They took 70,000 events/s with no menu, in turn, on three seeds. Small slices were forced with `buffer_bytes`. The cost is that of readouts and farm together.

| A mean readout's part of a slice | Mean piece, KB | CPU-s/GB |
|---|---|---|
| At most 60 KB, as one worker had | 24, 24, 24 | 7.49, 7.48, 7.32 |
| At most 260 KB, as one worker has now | 50, 35, 48 | 5.74, 6.45, 5.85 |

The window still cut the parts in these fills. [One grant for a part](one-grant-for-a-part.md) removes that.

## On a whole machine

These fills ran on idle 32-core virtual machines with slow memory and no AVX-512, with the stores on the one disk. The roofline of such a machine was 163,000 to 167,000 events/s. The new program has larger slices, [one grant for a part](one-grant-for-a-part.md), [packing only when short](packing-when-short.md), and the cheaper idle readouts.

| `fan-in.yaml` | Events/s | Passed | Worst residence, ms | Cores in use |
|---|---|---|---|---|
| `f2fe9f4`, with 14 s of beam | 25,000 | 0 of 1 | 2,867 | 23.7 |
| New, on loopback | 60,000 | **1 of 3** | 682, 2,764, 1,322 | 21.1, 25.0, 20.5 |
| New, between namespaces (`bench/rate/namespaces.sh`) | 60,000 | **3 of 3** | 667, 592, 895 | 22.1, 22.3, 23.3 |

The aim was 60,000 events/s in both settings, so **it is missed on loopback**. The worst fill there gave out 161,691 events again, shed, and had 5,541 dead. The other failure lost nothing, and its report named the stores. We suspect that a stall of the disk starts both, but did not trace either. In the passing fill on loopback, the generators took 6.6 cores, the readouts 6.3 and the farm 6.6, and the mean piece had 425 KB.

An earlier sitting had fills of 14 s. There, 45,000 events/s passed once in each setting, and 60,000 passed one fill of two. With slices held to their former 84 MiB, 60,000 failed its one fill. Without the cheaper idle readouts, even 30,000 failed.

| One fill each, in turn | Events/s | `f2fe9f4`: cores; 99% and worst residence, ms | New |
|---|---|---|---|
| The reference with 1% saved | 90,000 | 16.8; 385, 488 | 16.5; 385, 469 |
| Costly algorithms | 9,500 | 22.0; 209, 342 | 21.9; 451, 515 |

**With eight readouts nothing was gained.** The aim there is 80% of the roofline with the stores on the disk, and one fill of 16 s at that rate shed events. At 76%, `f2fe9f4` passed two fills of two, and the new program shed in its one. These variants passed one fill each at 76%, which is too few to choose between them, so none was kept.

| Variant | 99% and worst residence, ms |
|---|---|
| Packing every parcel | 434, 680 |
| No direct writes | 541, 688 |
| Two more threads for each node | 385, 697 |
| Stores in memory | 184, 298 |

The stores take only 8% of the processor time there. The last row suggests that the disk's delays matter more than that time does.

## Options that were not taken

- **A fixed factor of four**, as in the first prototype. A builder on a port of 1 Gbit/s would need a whole second for such a slice.
- **Sizing by the present pace alone.** If a slice's messages take `a` and each event takes `b`, the size settles at `(time - a) / b`. It collapses just when messages are the problem. `TestAnOverloadThatMessagesCauseDoesNotShrinkSlices` covers that case.
