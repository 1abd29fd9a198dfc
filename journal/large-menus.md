# A menu of 1,000 lines

The aim was the whole job under `examples/large-menu` at 90% of the reference menu's rate. Both menus park and save the same events with nearly the same algorithms, so the roofline is 100%.
Judging is now near that. A switch of menus still is not, and the aim is not shown.

## Stage one

After [the gates](formulas.md), half of stage one was still the menu's own logic. Requirements that count candidates had no gate, so each of a ladder's 50 went through the clusters of every event that had one. A threshold such as `40 / 2` gave a gate that was nearly always open.

Microseconds for an event that is not in cache, as the median of three turns on a busy Zen 5 (`go test ./internal/selection/reco -run - -bench Stage -menu FILE`):

| Design | Stage one | Both stages of a parked event |
|---|---|---|
| The reference menu | 7.1 | 92 |
| 1,000 lines, with each different first requirement tried | 12.8 | 160 |
| One more gate for each group, the loosest cuts that all its lines have, and constants worked out in gates | 10.1 | 119 |
| Trees, for counted requirements only | 11.7 | 121 |
| **Trees of requirements, each of which implies the one above it** | **8.5** | **99** |

The turns of one design differed by up to 70%, so only the order of the first and last designs is sure. One gate for a group also fails as soon as one line is loose or cuts on another column, while a tree gives that line a root of its own.

**Skipping must not change a decision.** A formula that runs out of steps sends its event to `debug`, and a tighter one can take more steps than a looser one: in `(A or B) and C`, only the tighter `A` lets `B` run.
So each formula has a bound on its steps, and nothing is skipped on an event with enough candidates to reach it. A test compares random ladders with each line alone, and found each of four faults that were planted. A run that the third release took under this menu passes an audit of every event.

## The whole job

Three virtual machines of 8 cores took fills of 18 s on four farm nodes, with a node killed and one switch of menus. The cost is the median of the three machines.

| Events a second | Reference: passed; CPU-s/GB | 1,000 lines | The same without trees |
|---|---|---|---|
| 30,000 | 3 of 3; 1.21 | 3 of 3; 1.45 | 3 of 3; 1.64 |
| 45,000 | 3 of 3; 1.19 | 4 of 6; 1.39 | 1 of 3; 1.47 |
| 50,000 | 3 of 3; 1.18 | 2 of 3; 1.34 | |
| 55,000; 60,000 | 2 of 3 at each; 1.06 | | |

Stage one's median was 9.0 µs for the reference menu, 10.0 with trees and 17.9 without, at 30,000. The large menu passed as often at 50,000 as the reference at 55,000 and 60,000, which is 83 to 91%. The machines' hosts took time in most of the fills that failed.

What is left is reading the menu. Each judging process parses it for itself, in about 0.1 s, and all do so at once, so the worst residence at 30,000 was 350 to 370 ms against 90 to 120. In a profile of a 15 s fill, parsing was most of the difference between the menus.
That cost is for each switch and not for each event, so short fills overstate it. With no switch, three pairs of fills of 25 s at 12,000 events a second on four cores took 46.3 to 46.7 CPU-s for the reference menu and 52.1 to 58.1 for the large one, which is 87% at the median.
The limit is the processor's time in that tenth of a second. The cure is still to have the children read a menu one at a time before it takes over, and it is not built.

## Memory, over many calibrations

Sixty switches among calibrations of 1,000 lines had made control gain 52 to 92 MiB. There were three causes.

- A parsed menu held thousands of equal subtrees. The parser now keeps one of each, and control's memory after ten switches fell from 139 MiB to between 88 and 98.
- A frame of the ledger's snapshot was sized by its number of records, so one frame had every stored menu. Its buffer was 17 MB of control's live heap, and had no bound. Frames are now sized by bytes.
- What remains is each menu's text, once in the ledger and once as its stored record. Control gained 40, 60 and 64 MiB in three runs afterwards, with the collector's slack.

The same trial once ended with "no control leader answers". To check a new menu's algorithms against their stored fingerprints, control parsed every stored menu, newest first, until it had met them all.
For an algorithm that no recent menu had, that outlasted the caller, and each repeat began again. A menu's record now lists its algorithms.
