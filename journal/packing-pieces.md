# Packing pieces for the network

## The problem

Sites of small machines stop at the bytes that one machine can send or receive. With 480 readouts the slowest readout machine sent 300 MB/s, and most cores were under half busy.
[Making a piece cheaper for the processor](cost-of-a-piece.md) had gained a few per cent, and left its bytes alone.

## Roofline

A mean fragment has 250 bytes. Its head and tail are 32 of them, and only the CRC and the length cannot be told from the fragment before. Hits are nearly random within their ranges.
So the [format of parked events](packing-parked-events.md) leaves 70%, and an entropy coder could reach about 63%. A port that is full then carries 1.43 times the events.
Leaving out only the heads and tails would leave about 90%, by arithmetic, and would give up lending pages all the same. It was not built.

## The design

A record is packed like a parked event, with its run, ID and time as steps from the record before. Anything irregular goes as it is, so the builder gets the board's bytes, damaged ones too, and checks the board's CRC.
A record that fails is asked for again with a hash, and that answer is never packed. So neither a damaged packed stream nor a fault in the packer can make an event incomplete.

| When to pack | Verdict |
|---|---|
| When the dispatcher finds a port short | Not built. It would be one more step for the model to price, and a tunnel's cost looks like a short processor, which is just when this rule would not pack |
| Always | Not built. A production readout sends 7.5 GB/s, which would take two more cores |
| **Within a quarter of the readout's time, and never on loopback** | Kept. It needs no measurement, and a readout that waits for its processor packs less |

The price is processor time where the port has room. A piece of 58 KB costs 10 to 25 µs more at each end.

## The kernels

The old kernels moved one word at a time with `PEXT` and `PDEP`. Eight packed words fill a whole number of bytes, so AVX-512 moves them with two byte permutations, and the format is unchanged.
Comparing a fragment's 20 bytes of identity had been a call to `memequal`, and is now three comparisons. These are GB/s on a busy core, old and new in turn, from the benchmarks in `internal/format/packed`.

| | Before | Eight words at a time (two runs, earlier) | And the identity as numbers |
|---|---|---|---|
| Pack an event | 2.3, 2.6, 2.7 | 3.2, 5.3 | 4.2, 7.4, 7.0 |
| Unpack it | 3.0, 3.4, 3.8 | 3.8, 4.4 | 4.8, 6.3, 6.5 |
| Pack one board's records | 1.7, 2.0, 3.2 | 2.9, 2.2 | 2.5, 3.2, 5.5 |
| Unpack them | 2.0, 2.4, 2.1 | 2.5, 2.3 | 2.9, 3.2, 5.4 |

### Processors without AVX-512

These used the portable code, until [a site on such machines](the-briefs-test.md#the-second-machines) cost twice as much in its readouts and builders. They now have kernels for AVX2, which move the fields of four words at once and then join or split the packed words one by one. `PEXT` and `PDEP` would be shorter, but AMD's processors before Zen 3 run them in microcode. Each row is one run of `BenchmarkRecords`, on one busy machine with the newer instructions switched off.

| Code | Packing, GB/s | Unpacking, GB/s |
|---|---|---|
| Portable | 1.2 | 1.4 |
| **AVX2** | 2.7 | 2.5 |
| AVX-512 | 4.2 | 4.4 |

## On a shallow port

`bench/incast` ran `saturated.yaml` with 24 readouts and ports of 1 Gbit/s with 128 KiB of queue, on 32 idle cores, old and new in turn. No run dropped a packet, timed out or shed anything.

| | Events/s | Of the link, for the two builders that lived | Packets an event, in and out | Median residence, ms |
|---|---|---|---|---|
| `6bf5b62` | 3,000 | 94.7–94.9%, 94.0–94.5%, 94.1–94.3% | 92, 35 | 1,475, 1,475, 1,540 |
| Packed | **4,300** | 93.2–93.3%, 93.6–93.8%, 93.8–94.0% | 66, 25 | 1,671, 1,475, 1,540 |

The first version counted a piece against the window by its unpacked bytes, which leaves only 70% of the window in flight. The window now expects what the readout's last pieces saved.
If a readout stops packing, what is granted to it comes up to half as large again, once. The two versions were not compared on the same site.

With 480 readouts that machine was short of processor, and neither program reached 90%. `6bf5b62` had 62 to 76% of the link at 3,000 events/s. The first version had 43 to 71% at 4,300, and shed in all three runs.

## On 130 one-core machines

Each row is one run, and the first is from another cluster. Processor time leaves out the tunnels, which is where packing saves it. No pair differs in packing alone.

| | Bare sockets | Events/s | Shed | Median residence | CPU-s of readouts, and of the farm |
|---|---|---|---|---|---|
| Just before packing | 55,300 | 52,000 | 3.9% | 467 ms | 206, 286 |
| With packing | 58,100 | 50,000 | 0.7% | 287 ms | 324, 330 |
| `6bf5b62` | 58,100 | 50,000 | 43% | 639 ms | 191, 247 |

## Not tried

The aim of halving a piece's processor time is still missed, and packing moves away from it. Larger slices and standing grants would cut the number of pieces.
A packed slice of 40 MiB takes the port as long as a plain one of 28 did, so that is the next thing to measure.
