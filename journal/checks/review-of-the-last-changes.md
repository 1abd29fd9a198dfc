# A review of the last changes

A reviewer who wrote none of it read the changes after `52283076`. The aim was to find what loses data, gives a wrong answer, hangs, or breaks an upgrade from `e605018`. Every finding below was shown by a test that failed before its fix. All were shown in the simulation or in unit tests, and none on real processes.

## What was found

All five are losses in a stop that [gives up on the feeders](../giving-up-together.md). The first came from reading. The earlier plays restart only readouts, and only for 0.1 s, so we then wrote one in which any readout, farm node or control node may crash or pause for up to 4 s as the first readout resolves. It is `TestAnyNodeMayFailWhileTheReadoutsGiveUpOnTheirFeeders`, and it found the other four.

| Loss | Shown by | Fix |
|---|---|---|
| A readout saved its resolve, and was down while the others were fed up to the stop. Nobody was then waiting or unresolved, so it ended the fill | 7 of 12 seeds of a play of its own | `5d746d1d`: being awaited takes the resolve back too |
| A new dispatcher's first informed call had the flags from before it had heard anybody, or none. Readouts took that to mean that all had resolved | 6 of 300 seeds, with up to 129 events incomplete | `53e7b688`: the flags are worked out at the same moment as `Informed` |
| A builder was paused across the fill's end. Its next grant carried the old release, which freed IDs that the feeders were about to send again | 2 of 300 seeds | `0e6aed2f`: only calls release those IDs, since a call says how old its news is |
| A spill had a fragment past the journal's last mark. The end dropped it, but it was not listed as lacking, so it was not asked for again | 1 of 600 seeds | `a56752a1` |
| A readout was paused while its returning feeder filled its memory. It woke to report a full memory, and the dispatcher gave up on the other feeders | 1 of 600 seeds, with 141 events incomplete | `86e1d899`: once the stop is long past, a readout with room in its spill reports no pressure |

After the fixes, seeds 600 to 1199 all passed. So did 900 further seeds in which the same faults struck later: as the first readout ended the fill, as the ledger did, or as a user was told of that.

**Wrong guess.** We first took the third for a builder's handover of an old result. That path was already guarded.

**Not closed.** The last fix covers only a stopped fill. A pause also makes a buffer forget that its feeder is catching up in the middle of a fill, and we did not play that.

## What was read without a finding

- **The new flags under an upgrade.** An old dispatcher sends neither, so new readouts give up alone, as they used to. An old readout ends alone, and then no longer counts as waiting. Old decoders stop before the flags.
- **Succession and the handover:** the delayed last call, the watchers' standing connections, and the dating of a successor's backlog.
- **Memory that is used again.** Stage two rewinds its scratch only after a parcel has been copied out, and after all its readers have returned. A write's batch is not in use when it goes back to its pool. The fetcher gives back a slow readout's share of the window on both paths that end a grant.
- **The order of grants,** the prefetches, the generators' turns and the longer period of marks.
- **Histograms in the ledger,** the remembered names of a volume's archives, and the status of a late tail.
- **The planner.** We looked only for a hang, a division by zero or an index out of range, and not at whether its rules are the best.

## What was not read

We did not read the benchmarks, the checker, the site's model, the test rigs or the documents. The statistics of the alarm on contents were only skimmed.
