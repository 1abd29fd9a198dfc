# How a decision is stored and looked up

## The problem

A 12-hour fill has 1.3 trillion IDs, and every one needs a durable decision with a reason. One second of it is a block of
30 million events, of which a million pass stage one and so differ from their neighbours. A lookup must take under 100 ms.

## What was chosen

A block's decisions are one list of ranges, the *sheet*, stored beside its events. The ledger keeps only the block's range,
counts and segment, so a lookup is a binary search over blocks and a read of one sheet. Few outcomes occur in a block, so each
is written once and then referred to by a number that fits in the verdict's first byte.

A synthesised production block has 1.96 million verdicts and takes 2.9 bytes for each parked event. That is 2.9 MB a second,
against 360 MB a second of saved events. Bitmaps were not tried: there would be one for each outcome, and a lookup would have to open all of them.

## The lookup

Measured on a 32-core AMD EPYC that other work was loading, with `BenchmarkProductionSheet`, for the block's last ID:

| Decoder | Time | Allocated |
|---|---|---|
| Decode the sheet, then search it | 33 ms | 157 MB |
| Decode each verdict, and keep only the wanted one | 18 ms | 1 KB |
| Pass over the commonest form in a loop of its own | 4.2 ms | 1 KB |

The second looked sufficient, since the whole lookup took 14 ms inside one process with warm connections
(`BenchmarkLookupInProductionFill`). That was a wrong guess. The command also starts a process, makes two TLS handshakes and asks control
four questions, and its median was 84 ms. With the third decoder it was 69 ms, though the machine's load had also fallen,
and later 63 ms (worst of 30: 71 ms), of which 22 ms is what `kestrel --version` takes.

Those runs had three real control nodes whose ledger held 43,200 blocks of 30 million IDs. The block asked about was written to real
stores and archived by a real farm node; the others had only their ranges. At a load average above 100 the median was 169 ms.

An index inside the sheet would save at most the remaining 4 ms and the transfer, so the format has none.
