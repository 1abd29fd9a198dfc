# A second tester on stops, feeders and clocks

We ran 41 sites of three readouts, up to eight at a time on three cores, for about 35 minutes of site time. In the runs that had a tail, the counts in `status` were not judged.

## What held

- Players that return `ErrLastRun` or call `kestrel_finish` delivered every event, also when masked, or with a paused farm and a restarted readout.
- A driver with the library of `e605018` works as before.
- A repaired readout did not offer its finished fill, in one run.
- Stops took 3 s beside an absent readout, 6 s with no feeder, and 32 s after all readouts restarted without feeders.
- None of 20 commands just after a change of leader began in the past, and no mask flipped. In ten of them the clocks had been stepped by 20 s, and only the stores had kept the time.
- The tail was whole with old and new nodes mixed, after going back, and when nodes restarted while feeders sent again.

## Fixed

| Find | Cause | Fix |
|---|---|---|
| A driver's restart cost 2,740 events, against 56 with `e605018`. When all drivers restarted, they also reported `ErrUndelivered` | `Serve` waited for results, and the last event can get none until the driver's successor has started | A program that leaves a run waits only until its events are taken. Such restarts now cost 66 to 191 events |
| A `take` that returned an error lost its last event in silence | Nothing marked it | It is marked |
| A program that left a run marked a last ID or time that had jumped, and reserved room that was empty. We found this by reading | It was treated as the run's end | Those are left out |

The first fix has a cost. The last events of a driver that has left die with its readout, if that crashes before they are built.

## Open

All three have since been [fixed](../bugs/an-old-release-came-back.md).

- **Returning feeders usually do not fill the dead time at the run's end.** Pause the farm for 2 s, pause the TCP feeders, restart the readouts, stop the run, and resume the feeders. About 1,150 events stayed dead time in every run in which the farm's processes lived on. In all three in which they restarted, none did. The simulation does not show this. We guessed that readouts pass the old releases on, but holding those back changed nothing. The builders' memory of their recent results is the next suspect.
- **Readouts that had reached the stop before they restarted ask for nothing again.** One run lost 504 events so. Having them report what they lacked did not help by itself, so we dropped that change.
- **An event that only some readouts had spilled stays `incomplete`.** One run lost 1,154 so.

## Changed tests

| Test | Verdict |
|---|---|
| The new tests of `Serve` | All six cases fail against `e605018`. We replaced "the context ends in the run", which demanded the wait that lost beam |
| `TestANewLeaderPlacesNoCommandUntilItsClockIsBorneOut` | It had lost the case with no timekeeper. That is back, with the new wait of 2 s |
| Three clock scripts | Sound, by reading. Two new scripts keep the earlier faults of two. The excuses ask the product's `Timekeeper`, so they rely on its own test |
| Three former expected failures | Each now asserts the right outcome |
| Four planted bugs | The same edits, on changed lines. We did not run them |
| The old-disk test | As strict. Its disk now takes the journal back too |
