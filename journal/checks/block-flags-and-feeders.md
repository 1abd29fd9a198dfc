# The wait for feeders, flags by hand, and the control room

A tester who wrote none of these used them on real processes, for about 22 minutes of sites' time.

## Waiting for feeders

Each case had about 1,250 held events. All were decided whole after a restart of every control node, after `recover`, after another restart of the readouts, and when the next fill started while the feeders sent again. After two stores were wiped in turn, `run stop --force` made all of them count as incomplete. The scripts of G3 and T7 passed 12 times of 12.

- **Fixed.** `transfer --free` spared only the blocks with a held verdict. It sealed two blocks of which no readout had spilled anything, so 309 events could only be kept when the feeders returned. A block that has closed before the report of the fill's end could still be freed until that report, which was [fixed later](../bugs/feeders-returned-far-apart.md).
- **[Fixed later](../bugs/feeders-returned-far-apart.md).** One feeder returned, and the other two 50 s later. All 1,614 events ended incomplete, because a tail waits only 30 s for the rest. Meanwhile `feeders_awaited` still promised that they would be sent again.

A site at version 2 was not run. The gates were only read.

The ledger's new tests pass five times with `-race`, and caught 8 of 11 planted faults. They missed the removal of three conditions in `mayEndUnfed`: a forced stop, which now has a test, an ended fill, and the site's version.

The wider excuse in `checker.defers` is sound. It still needs an event that lacked boards and a block that awaits results, it covers only IDs that a readout lacked when it gave up, and the run fails if the event stays dead time. It asks for one such readout where the product asks for all, which is a little looser than it need be. `wantAllWhole` became stricter.

## Flags and the control room

Flags held during `transfer --follow --free`, across `run next`, on a freed run, through `recover` with three control nodes, and with odd text in `--why`. The site and the copy agreed, with and without `--needs`.

- **Fixed.** Two operators who pressed *Next run* within 0.2 s began two runs, in 3 of 5 tries in real browsers. With a shared token it was 0 of 5.
- **Fixed.** `--overrule` in a run in progress said that it held for blocks yet to come. Control went on flagging them.
- **Fixed.** The warning of `recover --lose-data` did not name flags. It can lose one, and the next transfer then takes that out of the manifest too.
- **Fixed later.** `lumi --good --from` gave a copy's outdated list without a word. It now gives the time of the copy's last flag by an operator, which `block flag` prints too. The time of the copying would have needed a new field in the manifest, and a comparison of two machines' clocks.

A real tail had its row, marked late, and the run before it stopped counting as a loss once the tail was in. The losses filter shows a run that was cut short, but leaves out its alarm `events_lost`.

The changed tests of these parts only gained cases or moved.
