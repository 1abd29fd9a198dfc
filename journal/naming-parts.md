# Names for the parts of a detector

## The problem

A trial made as a trigger group would work found that every list of boards had to be written in numbers, although an experiment thinks in subdetectors. Five places read such lists, each in its own way: masks took readouts' names, `--needs` and `--payloads` did not, a menu's table took no range, and a scenario's step took one board. The hard question was what a name means after the site has changed it.

## The choices

| Question | Options | Choice |
|---|---|---|
| What does a stored menu hold? | The name, with a `parts` section pinned beside it; or the numbers | The numbers. A pinned section goes stale in every copy from `menu show`, and then contradicts the site. With numbers, a table of constants is also stored in the form that `e605018` reads, so it needs no gate. The cost is that `menu show` does not say `ecal`, and that the tracker takes 424 entries. |
| Whose names does a reader use? | The site file's; or those that the run recorded | The run's, since a destination has no site file, and since `--needs ecal` must mean the boards that were the calorimeter then. A name that the run lacks comes from the site, if the number of boards is the same. Without that, no run from before the names could be read with them. |
| Whose names does a command use? | The caller's site file; or control's | Control's, for masks and for menus that are stored, because a caller's copy may be old. Commands that need no site use the sample's. |
| How does a step hit a part? | A new field in the run's record; or one step for each board | One step for each board, made while the file is read. Generators, the audit and the report then need no change, and the scenario that a run records does not depend on the site file. |
| Two keys of a table share a board | The later wins; the narrower wins; an error | An error. The order of a map's keys counts nowhere else in a menu. |

Nothing here is on a critical path, so nothing was timed.

## What a name means in each place

This detail comes from [the manual](../docs/deployment.md), which keeps what a user must know.

| Where | What a name means |
|---|---|
| A mask, or a menu that is being stored | The part's boards at that moment. A menu is stored with their numbers, so its version covers the boards and not the name |
| A command that reads a run, on the site or with `--from` | The part's boards when the run's fill began. On the site, a name that was added later serves too, if the detector still has as many boards. Runs record their parts from site version 3 on |
| `menu try`, and `fill --play` | The parts of the sample, which raw files carry |
