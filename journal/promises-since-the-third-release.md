# Promises gained, dropped and weakened since the third release

This compares README.md and docs/ at `3e716cd` with the same files at `6bf5b62`, and does not judge whether a promise is kept.
P-numbers are those of the list of promises drawn up at `6bf5b62`; each is quoted where it matters. **A promise that was dropped or weakened still counts.**

## New promises

### Fills, runs and commands

- Q1. A finished run never grows. IDs that turn up after their fill has finished are decided in a *late run*, which raises `late_run`, is read only by its number and is left out of `lumi --good`. [promises, operations, physicists]
- Q2. A command costs no event and never acts in the past. The one exception is that a mask also covers waiting events for which the masked readout has nothing, unless a result with the board turns up. [promises, operations]
- Q3. `run next` begins a run at the next block boundary of the same fill. Boards notice nothing, and IDs go on. A fill has its first run's number; a run has `fill` and `offset_ns`. [operations, glossary, api]
- Q4. A mask begins at a recorded ID just ahead of the beam. If the beam had passed `from_id`, it begins at the command's time, and `began_id` says where. `history` says where a late mask or menu began. [promises, operations]
- Q5. With stores in one rack a stop still reaches the readouts, even behind a waiting menu or mask. [promises]
- Q6. Only a readout that the stop did not wait for, and that is then cut off, can be fed past it. Those events still get a decision, in a further run if need be. [board-protocol]
- Q7. A stop waits for a readout whose machine is silent as new events do. Spilled events wait on after a stop, until a spill is 95% full. [operations]
- Q8. A command whose effect holds says "Nothing to do" and exits 0 (header `Kestrel-Unchanged`). One that failed but may act says "the outcome is unknown" (`outcome_unknown`). A flag with no effect is an error. [operations, api]
- Q9. A site's first run needs every store, or `--new-site`. Outside boards need a chosen menu, unless the site file has a `scenario`. [promises, menus, api]
- Q10. Setting a clock after a fill has begun does no harm. (Before: a step "during the run".) [promises]

### Dispatch and overload

- Q11. Control names two farm nodes in different racks as hosts, with the readouts next in line. A dispatcher that is silent for 0.3 s, falls behind, or lacks builders or most readouts is replaced. Its successor learns everything from the readouts, and goes on from the same step of the ladder. [architecture, overload]
- Q12. Nodes with `dispatcher: true` dispatch before others of their role. On a farm of 32 or more, the one that dispatches builds nothing. [deployment]
- Q13. Capacity is measured for farm, readout machines, spill, stores and buffer. `status` gives each load, and alarms name the scarcest; `headroom_low` comes with under a tenth left. [overload, operations]
- Q14. The earliest deadline that can be met goes first; spilled events follow, oldest first. [overload]
- Q15. A remedy never adds to the bottleneck. Stage two, repair and readers keep a tenth of each store's speed. [overload]
- Q16. The prescale level is the lowest at which the beam fits and the backlog shrinks. Under steady load it stays within two adjacent levels, and it steers the buffer towards 70%. [overload]
- Q17. Nothing is shed while lossless steps will do, and there is no dead time while a higher level would help. [overload]
- Q18. A slow spill or builder causes no loss, and an outage that the spill covers sheds nothing. [overload]
- Q19. A readout that only answers late holds nothing back, and a bottleneck past its limit goes on delivering. [overload]
- Q20. A stage-two task that lags is given to a quicker node as well, within 3 s. [overload]
- Q21. Readouts pack pieces for other machines to 70%, within a quarter of their time. [overload]
- Q22. A third of the farm keeps every protected event with 480 readouts too. [README]

### Boards

- Q23. A fragment may have 8 MiB, and a packet up to 1 GiB. [fragment, board-protocol]
- Q24. Damage in a ring costs only the packets that it touches, and brings a `notice` (at most one a second). A head that jumps is followed once the ring has drained; a file that shrinks is refused. A TCP message that comes again as bad is passed over. [ring, board-protocol]
- Q25. A run is refused, with the cause, while the board program fails or attaches only some unmasked boards. An outdated program is replaced once no run is open, by SIGTERM and 5 s later SIGKILL. [ring]
- Q26. The Go package `feeder` and a C header keep the ring and reconnect. An empty payload is a board that saw nothing; a `nil` one makes the event incomplete. The page on your own detector works as written. [own-detector]

### Menus and algorithms

- Q27. Constants must be within their ranges; a menu may have a million terms. A stored menu that would now be refused judges as it always did, with a warning (`menu_misread`). [menus]
- Q28. `stage2 move` needs `--force` if, on a sample, it halves or doubles any line's yield. [menus]
- Q29. `Spec.New` may take a minute. An algorithm that writes to the event counts as crashed. `menu vet` finds source that depends on processor, clock or chance. [menus]
- Q30. `status` and `/metrics` give the dearest algorithms, lines and owners. `kestrel profile` profiles a running node with its judging processes. [menus, operations]

### Reading and transfer

- Q31. `blocks`, `decisions`, `events`, `lumi`, `export` and `replay` read a transferred run with no site (`--from`). Blocks that the copy lacks show as open, with a warning. [transfer]
- Q32. A folder takes one export at a time. On resuming, a file that is altered, lacks columns or is outdated is renamed `*.outdated`, and deleted once replaced. [physicists]
- Q33. Tables have `luminosityBlock`, `fill`, `offset_ns`, `failed_ALGORITHM` and `payload_N`. `ALGORITHM_fired_LINE` marks only candidates that pass the line in both stages. [physicists]
- Q34. `lumi` gives `lines_off`; `--good --line` gives the blocks in which a line was on throughout, for yields; `--cms` counts from 1. [physicists]
- Q35. A resumed transfer reads back every file. A second writer is refused; in a bucket a dead one is replaced after 30 s. Object Lock works. The manifest lists `pending` blocks. [transfer]
- Q36. Nothing is freed into a place that has lost a file (of this run, or of another's first 64 blocks), that visibly expires files, or that may answer from memory. [transfer]
- Q37. A sheet that a mask reached back to has version 3, and all others 2. A raw file's header has the fill's numbers, and `in_run` for a later run. [sheet, raw]

### Control room, machines and figures

- Q38. New alarms: `headroom_low`, `parking_unjudged`, `readout_overflowing`, `line_hot`, `line_dead`, `algorithm_slow`, `menu_misread`, `board_stuck`, `boards_masked`, `board_program`, `feeder_mistakes`, `event_too_large`, `late_run`, `node_restarting` (three in two minutes), `control_away` (no leader for 5 s) and `store_permissions`. `events_lost` covers shed events. [operations]
- Q39. The history keeps each alarm's worst moment, total and acknowledgements. The banner adds any mask, and names a readout that a stop waits for. [control-room]
- Q40. A store keeps its disk's number when the site file changes, so a retired one may be taken out. A readout with a spill, or a control node, refuses another place. Kestrel runs on Linux 5.4 or later. The units wait at most 30 s for the clock. [deployment]
- Q41. `fill` and `search` play a raw export (`--play`), `search` runs on a site, and the report names the `bottleneck`. `plan` takes `--site` and `--run`. [scenarios, capacity]
- Q42. One 32-core machine supports 130,000 events/s with stores in memory (three runs of three), and 105,000 on one disk; 130 one-core machines 43,000. Each dimension of production has run alone, with the margins in capacity.md. [README, performance, capacity]

## Dropped or weakened

| Promise at `6bf5b62` | Now |
|---|---|
| A loss is "never silent" (P168) | The words are gone; the 10 s remain. Dead time "can lag" until blocks close, a repeated slice's drops count twice, and a silent readout's loss is an estimate |
| "Data has been lost" shows while a segment has no copy (P169) | Only until someone acknowledges it |
| `incomplete` is raised when events are incomplete (P172) | Only from 0.1%; below that there is only `events_lost` |
| Any number of farm nodes "killed, hung or destroyed" (P41) | "Lost". Hung nodes are no longer named |
| A mask or menu begins "later than recorded, never earlier" (P81, P85) | After a power cut, waiting events can get it before the recorded place. `from_id` is only an estimate. A mask also reaches back to waiting events |
| "Each decision records what really judged it" (P4); one dispatcher gives a block one menu (P82) | Both sentences are gone. The simulation is said to check only that no command flips back under one dispatcher |
| The next readout takes over within 1 s, with control down too (P51); a wiped dispatcher is back in 3 to 4 s (P52) | Silence of 0.3 s starts a takeover, but no time is given for its end |
| "What happens" for each failure, in operations.md | The column is gone. With it went "with stores in one rack no run starts" there (still in promises.md) |
| `run next` sends a second `welcome` (P102); IDs, beam time and prescales' hashes belong to the run (P68) | Withdrawn on purpose. They belong to the fill, so `run next` no longer resets counters or takes up corrected clocks |
| `run start --partial` starts a new site without every store (P76) | It needs `--new-site` |
| Events fed past a stop are `incomplete` (a stated limit) | Narrower, but two cases remain: a readout down at the stop and not called within a quarter of `readout_buffer` of its return, and one cut off as it is announced. They are dead time if its boards are masked. Both contradict Q2 |
| The ladder parks unjudged first, at 0.5 s, and then spills (P60, P63) | It spills first, and parks only "if the spill will not do". The 0.5 s is gone. The spill may be held back for a short readout's processor |
| Prescale levels spread up to 80% (P64) | The level steers towards 70%; no upper bound is given |
| Early prescales begin with under 1 s of spill left, or at 65% of memory (P65) | "The spill is nearly full or too slow". Both figures are gone |
| Parking again takes events half as large again as the median, then slices 1.5 s old (P60) | "Busy events first, then all" |
| A slice twice the typical age gets a hedge (P62) | Only "if another builder has shown itself quicker" |
| Stage two and repair "always yield to the beam" (P71) | They keep a tenth of each store's speed. Stage two is put off only while the buffer is under a quarter full |
| Each store gives users at most 400 MiB/s under beam (P74) | No fixed cap |
| No dead time until the ladder is used up (P58, P72) | A readout that suddenly loses nearly all of its processor can cause dead time until the level has settled |
| A readout never stops `board_program` (P109) | It replaces an outdated one between runs |
| A fragment has at most 65,536 bytes, and a packet 8 MiB (P207, P208) | Raised to 8 MiB and 1 GiB |
| A folder in memory is refused only for freeing "from disks" (P148) | Always refused for freeing, as is ZFS. A bucket's server must take conditional writes |
| "Nothing brings [freed events] back" (a stated limit); `stage2 move` names the difference (P88); `menu switch` and `run start` by name refuse an unrunnable menu (P83); a debug event's tables (P138); `replay` of raw files needs no cluster (P118); a new leader relearns usual rates | These sentences are gone or vaguer, with no change of behaviour announced |
| An old copy of a control node's folder "is noticed" (P155) | Now "raises `ledger_stale`"; the same in effect |
| Nodes need 256 open files plus two a node; farm nodes need no open port | Three a node, and port 14000 |
| 178,000 events/s for the whole job and 241,000 for building, on one machine | 130,000 and 156,000, on machines with slower memory |
| 480 readouts at 200,000 events/s for three minutes, with a rack cut off, no loss and 0.94 s residence (P13) | Gone from the README. The runs now shown at that size build 45 to 72% in two steps, and two of three have dead time. The largest clean run is 43,000 events/s |
| Two planned sites absorb 3.6 s and 54 s of farm outage; control's database grows 0.1 MB a fill (P216); the planner's cores were too many on many machines (P203) | The figures are gone. The planner's ceiling can be over twice too high |
| `go test ./...` takes five minutes | About 7 on 32 cores, with `-timeout 1h` |

## Since restored

The docs again make these promises, each of which has a test: a loss is never silent (P168); hung farm nodes (P41); each decision records what judged it, and one dispatcher gives a block one menu (P4, P82);
a takeover within 1 s, with control down too (P51); a refused move names the difference (P88); `menu switch` and `run start` refuse an unrunnable menu (P83); raw files replay with no cluster (P118); nothing brings freed events back.

The rest stay as in the table:

- **Known issues:** a late mask or menu after a restart of all readouts, events fed past a stop, and a readout that suddenly slows.
- **Replaced on purpose, by a new promise above:** the ladder's order and thresholds, hedges, the shares of stage two, repair and readers, `run next`, `--new-site`, `board_program`, and the limits of size. A new leader keeps the lines' usual rates, and a `debug` event's tables have `failed_ALGORITHM`.
- **Said once, and then left to another alarm:** an acknowledged loss leaves the banner but not the alarms, and under 0.1% of incomplete events are `events_lost`.
- **Not measured again:** the figures, and the return of a wiped dispatcher (P52), which now needs no disk.
