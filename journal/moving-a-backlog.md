# Moving a backlog

**Problem.** A parked event was tied to the menu of its slice, so a constant measured while it waited, or a mended stage-two algorithm, could not reach it.

**Choice.** The run's record maps menus to menus. A lease carries the map, and the task relabels only undecided verdicts. The record is mirrored like any other, so recovery needs nothing new, and the reply waits until it is on two racks. The move ends the run's leases, so each commit is wholly before or after it.

Weighed and not built:

- *Relabel whole sheets.* Blocks would keep one version, but stage one's rejections can already have been looked up, and a decision never changes. The price is two settings in a block, with interleaved IDs.
- *Rewrite the buffer's segments.* That copies the whole backlog to change a label.
- *Mark each segment.* Segments that turn up later would be missed, and a fill has millions.

Two cases were easy to miss: a suspect waits under the menu that it was last moved to, so a second move must carry that menu too; and a task that every node had refused under the old menu must be offered again.

## Trying the move first

**Problem.** A field of 0 T passed `menu check`, and a move to it discarded a backlog of 6,000 Z with no alarm. Ranges for constants stop that value, but not 0.2 T for 2 T, which in a test lost all 10 J/ψ and all 5 Z of a sample.

**Choice.** The command judges up to 10,000 parked events under both menus, in judging children on the operator's machine, and refuses a fall by a factor of two in any line or in the total, or such a rise in `debug`. The reference menu saves 30 of so many. If under 1,000 are parked it adds saved events, which can show a fall but no rise. A fall among those, and any rise, gets only a warning: no backlog is at stake, and refusing them stopped the very calibration that the move is for.

The first test of chance compared the two counts as if they were independent, and let 27 saved events fall to 9. The same events are judged twice, so only those that change sides matter: the rule is now |lost − gained| > 3 √(lost + gained). It notices ten events that all vanish, and 30 that become 15.

Weighed and not built: a trial inside control, which would also cover callers of the API. Control would then read a gigabyte of events and run stage two beside the ledger.

## How a move is tried

This detail comes from [the manual](../docs/menus.md), which keeps what a user must know.

The move is first tried for each menu that it reaches, which includes one that has only just been switched to. The sample is of that menu's parked events, and then of the other menus', since their stage one is the same. If those are few, it has the menu's saved events too, and a young run borrows from its fill's earlier runs. A second move is compared with the first. The move needs `--force` if a stream would [keep less](../docs/summaries.md) of each event, if it halves what any line saves under one of those menus, or if there is no sample yet of which either menu saves an event. If the move changes a line's cuts, code or constants, and that line is too rare for the sample to vouch for, the command names it and moves nothing. Check the change with `menu diff`, and add `--accept-rare`, which still tries the other lines. Any other halving or doubling gets a warning.

Lines that are off, or go off later, do not disturb a move: their events are decided under the new menu with the same lines off. From the block where a `menu switch` begins, its menu decides both stages, even if it was in force already.
