# Why there is no erasure coding

## The problem

Two copies of the backlog take twice its bytes. An erasure code such as 4+2 cuts each parcel into four shards and adds two of parity. It survives the loss of a rack with 1.5 times the bytes, and large storage systems usually work this way. A parked byte needed 4.1 bytes of disk on ten racks, so coding looked like the obvious saving.

## What was measured

A prototype outside this repository encoded parcels with the Reed-Solomon library `klauspost/reedsolomon`, sent the shards over TCP, and checked, wrote and synced each. The table gives processor seconds for each parked GB, as the median and range of five rounds.

| Scheme | Parcels of 512 KiB | Parcels of 4 MiB | Bytes on disk | Syncs for each parcel |
|---|---|---|---|---|
| Two copies | 2.40 (2.34–2.60) | 1.95 (1.81–1.99) | 2 | 2 |
| 2+1 | 2.82 (2.78–3.34) | 1.66 (1.52–1.74) | 1.5 | 3 |
| 4+2 | 4.86 (4.19–5.14) | 2.01 (1.86–2.12) | 1.5 | 6 |
| 8+2 | 7.15 (6.19–7.21) | 1.99 (1.86–2.15) | 1.25 | 10 |

The arithmetic of the code took only 0.02 of those seconds. The cost is in the many small writes that must each be synced. The parcels of the measured fills had about 440 KB, so the first column applies, and 4+2 or 8+2 makes parking two to three times dearer.

## Why it is not built

- **The disks' speed is scarcer than their room.** `kestrel plan` sets the number of stores by speed. Coding the parcels would triple the syncs, and every event would wait for the slowest of six stores before its readout memory could be freed.
- **Coding sealed segments later costs speed too.** The backlog would be read once more and written 1.5 times more. That nearly doubles the three transfers that a parked byte causes now.
- **A shard says nothing by itself.** Today any one store can offer, salvage and serve a segment. The ledger relies on that before it names dead time: it needs to hear only one of the two holders of a result. With shards it would need four of six, and those rules would all have to be proved again. We estimated over 4,000 lines.
- **Coding only the archives would save little.** They are 15 TB for a fill, beside petabytes of buffer.
- **Most of the waste lay elsewhere.** [Beginning prescales later](when-prescales-begin.md) took the 4.1 bytes down to 2.66, at no cost in speed.

Coding would be worth another look for a site that parks weeks of beam on disks that are mostly idle.
