# Flags of bad boards

## The problem

A board sent empty payloads for 75 s. The banner said that data was being lost and the yield fell, yet `lumi --good` listed all 193 blocks. The monitor knew of the fault, but only as an alarm in wall-clock time, and nothing in the ledger spoke of it.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Flag the blocks in which the alarm is raised | It is late by the time to notice, which is seconds for a quiet board. Spilled events are built long after their blocks. The alarm's tallies are dropped while control is down, and the beam goes on meanwhile |
| The same, reaching back by the length of the silence | That mends only the first of those faults |
| Put each board's changes in every sheet | It is exact, but changes the format that every event passes through, and a quiet board still needs statistics over many blocks |
| One sum of samples for each block | A fault of 3 s vanishes in a block of 23 s, although the alarm is raised |
| **Samples that say where in the beam they were, read in the beam's order** | Chosen |

## The design

- A farm node files each sample under its block and half second. It keeps those records until control [has committed what they show](bugs/the-check-of-boards-lost-its-samples.md), and sends a new leader those that it lacks. Records are numbered, because a silence that is counted twice would flag quiet boards.
- Control reads a block once the ledger has all its IDs and every answering farm node has reported since. The alarm and the flags share one statistical rule.
- A change shows only that the board was live after the *earlier* of the two events compared, so that is where a flag begins. It can cost one sound block at each end.
- A farm node that was drained or paused compares its next event with one from before the board stuck. That one change used to end the flag, and the board then passed for a quiet one for 40 s. So a record also gives the half second of its earliest event, and a stuck board is revived only by comparisons from after it was found. The silent samples around a revival no longer count towards its usual rate.
- The check's progress is in the fill's record and the flags are in the run's. They share a commit, so no election or recovery can keep one without the other.
- Flags are no part of a block's record, which is filed, copied and final. They are in the run's, which every manifest has. A mover's record of a copy names the flags' edition, so a later flag brings the mover back to a freed run.
- The record has a cause, so that an operator's flags can share it.

**A reader that asks early** gets the flaw `unchecked`. We first meant to hold a block until every board had changed after it. One board with a hit an hour would then keep a whole fill from being good. So only a board that could be found stuck within 30 s holds blocks back. We also considered making `drained` wait for the check. That would let watching delay the freeing of blocks, so readers wait instead.

**Other sick boards** need no flag. Silent, garbled and out-of-step fragments already make their events incomplete, exactly and in the block's own record.

**What the tests found.** The checker's beam has four boards that never send a hit. They were flagged in every block, so its good list was empty. A real detector can have such boards too, and allowing every bad board would hide the true faults, so `lumi --good` got `--needs`. A drill that cuts all power while control is down loses the samples, and its blocks rightly stay `unchecked`. Three system tests compare a finished run's row before and after a fault, so `run stop --drain` waits for the check, and `run list` leaves out its progress.

## An operator's flags

`block flag` writes to the same record, under a cause of its own. These choices were made on paper.

| Question | Choice |
|---|---|
| Does `--good` also lift a stuck board's flag? | Only with `--overrule`. Otherwise taking back a mistaken flag of the whole tracker would silently erase a true flag of one of its boards. With no way to overrule, a quiet board's false flag would stand for ever |
| Where is the reason kept? | In the history alone. Entries with their own reasons could not be merged, and the run's record, which every list of runs has, would grow with each command |
| How does a run that was freed by hand get its flags? | The command rewrites that one manifest. Repeating `transfer` would read the whole run back, perhaps from tape, and whoever forgot it would leave a wrong good list beside the only copy |

The lag of a destination was counted from the run's last block. So a flag on last week's run would have raised `transfer_behind` at once, as a week's delay. The record now has the time of the last change, and the lag counts from that.

## The cost, and what is left

Control commits the fill's record once more for each block, and at most four times a second. A farm node's heartbeat has one or two more small records. A sparse detector's lists of unchanged boards are sent twice, once for the alarm. None of that has been measured with thousands of farm nodes.

Up to 2 s of beam without samples is vouched for by the samples on either side, so that the death of a farm node costs no block. A board that no sampled event has fetched, in a block built in two steps, is judged only by the blocks around it.

## How flags reach copies, and when blocks are checked

This detail comes from [the manual](../docs/physicists.md), which keeps what a user must know.

- **`unchecked`.** Nothing shows that the boards were live. The newest blocks of a run in progress have this flaw for a few seconds, or for up to 30 s while a quiet board is in doubt. A block keeps it if the samples of over 2 s of beam were lost, for example because the farm restarted while control was down. Once a run has drained, `lumi`, `transfer` and `run stop --drain` wait up to 20 s for the check to finish. `blocks` shows the flags as they stand.

- `--good` takes back every operator's flag of those boards in those blocks. The flags of stuck boards stay, unless you add `--overrule`. That takes back only the flags that stand, so a board that is still stuck goes on being flagged.

| The copy | Gets the flags |
|---|---|
| At one of the site's own destinations | From the movers, within seconds. `kestrel transfer status` counts the run as waiting until then. A bucket that has [let the run expire](../docs/transfer.md) gets all of it again, unless `from_run` is past it |
| Where an operator has freed the run | From `block flag` itself. If it cannot write there, it fails although the site has the flags; repeat it on a machine that can |
| Any other | When you repeat its `kestrel transfer`, which also works for a freed run |
