# Check of the boards' flags and of what the crew is told

Sites of 10 to 14 real processes ran for about 28 minutes in all, with a driver whose boards could be quiet or stuck.

## Finds

| Find | Outcome |
|---|---|
| A farm node was drained or paused while a board stuck. Its return ended the flag and the alarm, and `lumi --good` listed 13 of the fault's 18 blocks for good | Fixed, as [the design](../flags-of-bad-boards.md#the-design) describes |
| One change in a stuck board hid the rest of its fault, unless that lasted tens of seconds more | It is now found again within about 4 s. The manual gives that limit |
| A board that was unmasked while stuck was not flagged in the rest of that block, which `--allow masked` then listed | Fixed |
| `headroom_low` named a dead farm and also called the cause unknown. `line_hot` gave "0% of all events" during a pause | Fixed |
| `lumi --good` of `e605018` reads an upgraded site, and ignores the flags | The changelog has the step |
| A line that has only ever been hot is called "never yet" if it dies. This came with the fix for noise, from which it cannot be told apart | [Fixed since](../bugs/noise-became-the-usual-rate.md) |
| A sound board with a hit in 400 events, beside busy ones, was flagged in the first 4 blocks. Noisy boards that became quiet were flagged in 4 and 8 | The manual says so |
| With full links, `block_stalled` advises bringing back silent nodes although there are none | Left |

**The hot lines after a pause are no bug.** In that scenario they truly pass 12% to 14% of all events, and the limit is 10%. The backlog only gives enough events to prove it. Three of them turned hot again 29 s after the pause.

**Fills begun at site version 2** are listed as before, stuck blocks included and with no warning, as the manual says. Late runs have the flaw `late`. We read that in the code, since our attempts made no late run.

## What held

- Sparse detectors of 12 and 120 boards were never flagged or left `unchecked`, through drains, pauses, masks, an election and a dead farm node.
- Faults were flagged with at most one more block at each end: in a flapping board, across `run next`, at 2 events/s, and while control was down. Only the loss of both control and the farm left blocks `unchecked`.
- Flags survived killing every node right after `run stop --drain`, and `recover`. A flag that came a minute after its run was freed reached the mover's destination, where `lumi --from` agreed.
- An always-empty board empties the good list, with advice to give `--needs`, which works. Bad values of `--needs` are refused.
- Old and new nodes worked together at site version 2, and going back worked.
- A short farm was named in 11 looks of 11, and with full links in none of 10.
- In Chromium the page gives no live time before a run, and gives the loss after `run stop --force`. With paused feeders that stop takes about 30 s, as in `e605018`.
- With 480 boards and three farm nodes, control took 10% to 11% of a core, and that of `e605018` took 12%.

The scripts passed: G10's three times, and once each the four of U2, S8, C11, N67, the revoked user in the control room, and the kept cases of a dead board, a dead feeder, a hot board and a full disk.

## The changed tests

- **U5's expected failure** only recorded the dispatcher's estimate, which is unchanged. The monitor's tests assert what the crew sees, both ways, so they are stricter.
- **The five fixtures with a busy farm** gain a precondition and keep every assertion. New tests cover the idle farm.
- **`run list` without the check's progress** is sound. It still shows the flagged blocks and those with lost samples, so the three tests would notice a change of those.
