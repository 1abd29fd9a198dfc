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

## Movers that fail, and changes of the policy

This detail comes from [the manual](../docs/transfer.md), which keeps what a user must know.

`COPIED` counts the blocks that every destination of the policy has. It is `-` for a run to which no policy applies. `FREED` counts the blocks whose events have left the stores, whether the site or an operator freed them. A block with no collisions has nothing to free, and is not counted. A `+` after the number means that an earlier version of Kestrel may have freed more, without counting them.

To change the policy, edit the site file on every machine, and restart the control nodes and the movers. A mover whose policy differs from that of control's leader gets no work meanwhile, and frees nothing. The site forgets what a destination had once it is out of the policy, so one that you add again gets every run, and the hook is run for its files again.

A [scenario](../docs/scenarios.md) may have the key `transfer` too, but without `on_file`. Under `kestrel up`, the site file's policy, if there is one, replaces the scenario's. A [fill](../docs/scenarios.md) uses only the policy of the scenario that it is given, and that policy ends with the fill. No other policy copies or frees a fill's made-up runs, but the command `kestrel transfer` does. `kestrel fill` waits for the transfer before its audit, and the scenario's steps can hit `role: mover`. A fill in a temporary folder is run 1 of a new site, so give each such fill an empty destination.

A table has the columns of the menus that its run had used when the table was written. It is not written again when a later menu adds columns. A pattern in `columns` that matches nothing in a run's menus gives only a warning in the mover's log. If you change `columns` or `payloads`, the tables of every run from `from_run` on are written again, and their blocks are not freed until then. If a [late result](../docs/late-results.md) revises a damaged block, a new table replaces the old one under the same name. For fewer and larger files that all have the same columns, use `kestrel export --file-size`.

| If | Then |
|---|---|
| The mover dies, is paused or is cut off | Control gives the turn to another after 5 s, and raises `mover_silent`. The new mover takes over the locks at the destinations, checks that the files are there, and carries on. If the old mover wakes up, it can neither change those files nor free a block |
| The mover cannot reach a destination, or hangs on it, while it copies or frees | It raises `transfer_failing` if it gets an error, and tries again. After 30 s with no progress, another mover gets the turn. That time doubles whenever the same mover is stuck again |
| A destination is down for all movers | The other destinations go on, and nothing new is freed. A mover waits between tries for a quarter of the time that the outage has lasted, and at most 10 minutes |
| A destination has a backlog | The newest run goes first, so that the destination keeps up with the beam. The oldest runs are copied beside it |
| The mover is [drained](../docs/maintenance.md) | Another gets the turn at once |
| Control is down | The transfer waits for it |

`kestrel history` lists each change of turn. Prometheus gets `kestrel_transfer_waiting_blocks` and `kestrel_transfer_behind_seconds` for each destination. [The alarms](../docs/alarms.md) each say what to do.
