# What an algorithm sees

**Problem.** A user's algorithm took `Row(0)` of an empty table. Go lets a slice reach into spare capacity, so it got an earlier event's row, and 2,129 wrong events were saved. Reading the code found three more ways in which a result could depend on something other than the event:

- `Event.Data` was the builder's whole arena under beam, and the single event in `menu try`.
- An algorithm that sorted a table of `Needs` changed it for all that ran later, and the order differs between the farm and an export.
- `menu try` and `export` ran algorithms in their own process, on writable memory. One that wrote to the event passed the trial, and crashed on the farm.

## Tables

A bounds check in `Row` leaves `Values[:n]` open. Clearing a table for each event would have to clear its whole capacity, up to 450 KB after one busy event. So `Values` never has spare capacity, and the table keeps its memory in a private field. The price is that an algorithm which appends to `Values`, and does not call `Add`, allocates. Each run also gets its own copy of its input.

The copies first raised the evaluator's time for an empty event from 46 to 65 ns. Resetting its state field by field, and not through struct literals, brought that back to 47 ns.

`BenchmarkStageOne` then still seemed 3% slower in six pairs of runs (5.76 against 5.44 µs at best), and I looked in vain for a function that was no longer inlined. It was the layout of the code. Over four random layouts (`-ldflags=-randlayout`) the best means were 5.55 to 5.76 µs before, and 5.48 to 5.80 µs after.

## The same conditions

An `Examination` runs a tool's own function in a judging child, and passes question and answer as gobs through a sparse file. Fixed fields in shared memory, as for outcomes, would have limited the size of users' tables. A trial stops after ten events that kill or hang a process, since each costs seconds.

## Set-up time

`Spec.New` ran inside the first event's 2 s, so a model that took 2.5 s to load sent good events to `debug`. It now has a minute of its own, and the clock for events stands still meanwhile.

That alone would have looped for ever in stage one. The builder abandons the slice during the set-up, and a child used to drop all its instances after any abandoned batch, because the event might have been overwritten as they read it. Now the parent gives children 2 ms to leave their events, and a child drops only the instances that were still running after that.

Set-up is still lazy. With a `New` of 2.5 s in stage one at 2,000 events/s, 1,180 events were parked unjudged and 1,802 spilled, and none was lost. Setting up ahead of the beam would need every farm node's word before each change of menu, and would not help a child that replaces a dead one. Work in `init` is done before a child counts as ready, so the manual sends large loads there.

Earlier programs stored the fingerprint `fatal` for such an algorithm. That no longer counts as a change, and replay gives those `debug` decisions as they were made, with a warning.

## Conversions

`int(NaN)` is −2⁶³ on amd64 and 0 on arm64. Fingerprints cannot find that, since it needs the rare event. The processor's invalid-operation flag would find it only in a sample that has such an event, and would also rise for a 0/0 that is handled well; I did not build that. `menu vet` reads the source, so it needs no event, and it checks the manual's older rules too. It takes 0.9 s on the example. On the built-in algorithms it reports five places: two bounded conversions, one `Copysign`, and the kernels' two uses of the arena.
