# Calibrating during a fill

## The problem

Experiments park events so that stage two can use the same fill's calibration. Kestrel had one hold for the whole site, and constants only inside the menu. In a trial as a trigger group, stage two was resumed for two calibrated runs. It decided a third run too, with stale constants, and saved 0 of its 800 signal events.

[The manual](../docs/calibrating.md) describes what was built.

## The choices

None of the rejected options was built, except where a later section says so.

| Question | Rejected | Chosen |
|---|---|---|
| How does a decision record its payloads? | Store a new menu for each payload. Control keeps every menu's text, and a menu of 1,000 lines has over 100 KB. A new field in each sheet was rejected too, since every reader that compares or caches by version would have had to learn of it, and one that forgot would replay with the wrong payload | The version itself becomes `MENU.SET1.SET2`. Whatever is keyed by version is then right without a change, and a set is a record of about 100 bytes |
| Where are payloads kept? | A store of their own | As releases with one file. They get two racks, repair, recovery, distribution and transfer from code that exists. A payload's name is the plain SHA-256 of its file, so a job can check it |
| When is a block's payload fixed? | When `fallback_after` passes. A job that came a minute late would then lose every block of a backlog that stage two had not even reached | When the first lease on the block is granted. A new payload may still replace it until a result is committed, and the leases are then withdrawn |
| What of a segment with events of a ready run and a waiting one? | Let it wait, which keeps the older run from draining for as long as the newer one waits. Or seal all segments at each boundary, which cannot serve ranges of blocks that are named afterwards | The task is split. It decides the ready events and copies the others, as it does with suspects. It first waits for up to 30 s, so that payloads that come block by block do not copy the same events many times |
| Who finds a malformed payload? | Stage two, by failing. Its events would be quarantined for a fault that is not theirs | The farm sets the menu up with the payload before control records it |
| What ends a wait when the buffer fills? | Fall back at the first sign of pressure | The declared prescales come first. They lose only low-priority events, and by a known factor. Stale constants lose protected ones, and nobody knows how many |

## What went wrong on the way

- **The first rule for a full buffer gave up nearly the whole backlog.** It let blocks fall back until the fill was below a mark. But the stores report freed room late, and stage two is fast: 27 of 31 waiting blocks fell back. The ledger now works out how many bytes must be freed, counts those of tasks under way, and grants no more.
- **The first mark, 82%, came too early**, before the prescales had had their effect. It is now 86%.
- **A block's counts by stream were lost** when its two stages had different versions, because they were joined by a function that adds only totals. The simulation missed this. A test on real processes found it by counting each block's saved events.
- **A clock that was set back delayed a fallback by 13 minutes** in the simulation (seed 16027). A block's wait now begins no later than the moment when the leader first sees that it has ended.
- **Each new version compiled all 1,000 lines again** on every worker. Versions that differ only in payloads now share that work, and stage one changes at most every 5 s. A payload took 0.35 s at first, and takes 0.20 s now. Those are single runs on a crowded machine.

## Memory under many payloads

[bench/conditions/run.sh](../bench/conditions/run.sh) takes a run of 5,000 blocks under a menu of 1,000 lines, and then gives it payloads. The site had one farm node and one control node, on three cores. The figures are resident megabytes. There were two runs with a payload for each block, and one with ten payloads in all.

| Blocks calibrated | 0 | 500 | 1,500 | 2,500 | 3,000 | 3,500 | 5,000 |
|---|---|---|---|---|---|---|---|
| Farm, a payload each | 82; 86 | 128; 104 | 122; 119 | 120; 125 | 116; 97 | 124; 125 | |
| Control, a payload each | 35; 35 | 62; 66 | 104; 115 | 211; 163 | 177; 240 | 206; 184 | |
| Farm, ten payloads | 81 | 100 | 122 | 129 | 115 | 91 | 101 |
| Control, ten payloads | 37 | 47 | 72 | 92 | 105 | 115 | 201 |

Neither run reached 5,000 payloads. I stopped the first for lack of time. The second failed before 4,000 because the machine had no process IDs left. A release's workers lose their parent when it is put away, and `kestrel up` adopted them but reaped them only when their node ended. So each payload left about seven zombies, which no figure for memory shows. It now reaps them at once. That was checked with a test and with 100 payloads, and the long run has not been repeated.

The farm's memory is flat. **Control's is not**, which was the aim. My first reading was that payloads leak, but much of the growth is there with ten payloads too. A complete block keeps 8 KB of counts for its lines, and a record of 2 KB, until it is filed.

Heap profiles put a payload's own cost at about 5 KB, whatever the menu's size, and the garbage collector doubles that. It is the records of the payload's three segments, its range, its set and its entry in the history, with etcd's index of each. A bounded part comes on top: each command rewrites the record of recent commands, which has 57 KB, and etcd keeps up to 2,500 entries of its log.

A payload a minute for 200 days would thus take 1.4 GB of heap. Removing that needs those records to be filed on the stores as blocks' are, with their repair. That was not attempted.

Stored menus grow in the same way (H8). In heap profiles of 60 switches of a menu of 1,000 lines, the two parts that grew were each menu's text and its encoded record, at about 0.2 MB each. Compressing them would only slow the growth, so they too would have to be filed. `TestOpenBugMenusThatAreOutOfUseStayInMemory` shows it.

## The rarer rules of payloads

This detail comes from [the manual](../docs/calibrating.md), which keeps what a user must know.

A block's *previous payload* is the one that was given for the nearest earlier block, in the same run or an earlier one. If there is none, it is the default. Only blocks that exist count, so a payload for blocks that its run never reached is not passed on. A payload for the rest of a run is passed on even if it came too late for the run's last block.

The payload is tried beside the other payloads of its first open block. If that block still waits for another condition, either the fallback or the default may stand in for that one.

A block can have events of two menus, after a move or a switch that began late. If either menu waits, so does the block. If the other menu has decided some of it already, the block keeps that payload, whatever `fallback` says, and the events of the menu that waits are marked as having fallen back.

| If | Then |
|---|---|
| A start with `--number` would pass over a number that is held, or that has a payload | It is refused, unless the new run is held too, or has its own payload of that condition. |
| Control opens a run by itself, for a fill's tail or for late results | That run passes over the numbers that these commands have named, and the commands go to the numbers after it. For example, with a payload for run 8, the tail of run 7 becomes run 9, and run 10 gets the payload. `kestrel history` records this as `run renumbered`. |
| A recovery skips such a number | The commands move along by the length of the skip, which `kestrel history` records in the same way. |

`run start` and `menu switch` try the menu with the payloads that stage two would get with no further command. Those are the coming block's own or previous payloads, and the fallback of any condition that has `fallback_after`. If the new release refuses one of them, the command fails and changes nothing. There are two ways to go on:

- **Between fills,** put payloads in the new format for the coming run, all in one command, and start it again. A payload for a run that has not begun is accepted if the menu in force can use it, or else the newest stored menu that reads it. The refused start has stored your menu.

When there is a new payload, the farm first sets it up while the old one goes on judging. Stage one then changes at a block's boundary, as it does for a new menu. That is a few seconds after the command, or after the start of the payload's range if that is later. Stage one changes at most every 5 s, and skips a payload that has been replaced meanwhile. `kestrel history` records each change as `conditions switch`. A new fill has its payloads from the first block.

Stage two runs stage one again with the payloads that stage one really had. If both stages read a condition, stage two's requirements see its own payload.

If every farm node refuses the previous payload, as after a change of its format, a block waits for one of its own, whatever its menu says. Only a full buffer then makes it fall back, and to the default. The block keeps its other payloads. The same happens if a block's algorithm refuses the payload that the block was given, as it can if that was tried before its run began. One case is exempt: if an algorithm refuses a payload that an earlier run was given after the block's run had begun, the block goes on with what it had before.
