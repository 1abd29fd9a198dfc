# Freeing a run

A fill leaves 15 TB, twice, on the stores, and nothing could take it off. Promise 2 lets `transfer --free` hand the events on, but decisions stay on two stores,
and they lie in the same file as the events: the block's archive.

## What stays behind

| Option | Why not, or why |
|---|---|
| Punch a hole over the archive's events | Copies with one ID would differ, so scrub and repair would "mend" the hole, and each would need to know of freeing |
| A farm task writes an archive without events | It needs a farm, a third kind of lease, and every sheet over the network |
| The command writes it | Users may only read from stores |
| **The archive's own stores write it** | Chosen. It is one more copy order. The ledger swaps the two archives in one commit, and repair, filing, the mirror and recovery see an ordinary one |

Only the last was built. Sheets are copied as bytes and not decoded, so those of earlier releases stay as they are. A run of 1,061,312 bytes on the stores left 16,620.

Nothing before the swap is stored. A new leader takes a half-made replacement for a leftover, and the command asks again. A replacement counts only if it is in its
store's *latest* report, since a store can be wiped between its offer and the other rack's.

"Final" is narrower than "closed": a block that lacks results is opened again if a store brings them back, and its archive is then an input that must have its events.
Such a block is copied and kept. A result past the end of a freed run's last block is kept as a segment, and opens nothing.

## The library

A program that only links each, against one with `net/http` alone:

| | Binary | Packages | CPU to compile |
|---|---|---|---|
| gocloud.dev 0.49, `s3blob` and `fileblob` | +22.7 MB | +301 | 54 s |
| **minio-go 7.4** | +2.6 MB | +57 | 14 s |

With minio-go the sources of keys are listed in the code, so no metadata service is ever asked. The folder needs its own code in any case, to sync and to read past the cache.
A block goes in one request, and not in parts, so that a killed transfer leaves no invisible upload behind.

## A wrong guess

The test once hung for two minutes on its first upload, which looked like a stuck pipe in the copy. It was SeaweedFS: it talks to itself over sockets in `/tmp` that are named
by port, so two servers on different loopback addresses, with the default ports, joined each other. The test now draws its ports.
