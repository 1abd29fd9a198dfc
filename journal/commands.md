# Commands that cost no event

## The problem

Kestrel was exact when nodes failed, but not when an operator acted meanwhile. Scripts on real processes showed five faults in the third release:

| Command | What happened | Cause |
|---|---|---|
| `board unmask`, just after an election | About 10,000 events `incomplete` | With no report from a dispatcher, the change began at the last claimed ID, 10 s in the past |
| `board mask` of a dead readout | About 10,000 waiting events `incomplete` | The other readouts' marks had gone on, so the mask began after them |
| `menu switch`, with two dispatchers | The old menu came back hundreds of times | One dispatcher heard neither control nor the readouts |
| `run stop`, after a command that the stores could not confirm | The beam went on | No orders left control while any announcement was unsafe |
| `kestrel up` | It replaced the menu of a run that had just started | It looked, and then switched |

## Where a change begins

Control now puts a mask where the beam will be by the clock, as it already did for menus. That needs a rate, and the first two choices were wrong.
The simulation compares each mask with the true beam:

| Rate | Masks in the past |
|---|---|
| The dispatcher's, with 0 taken as a gap in the beam | 43 of 3,000 schedules. A dispatcher that has just taken over reports 0 |
| The higher of that and the last block's | 3 of 4,000 |
| IDs over beam time between two reports, which no stall lowers | 2 of 4,000: one in a fill's first second, and one after its stop, where no event follows |

The outside checker then caught a mask 73 events in the past, where the beam came back from a trickle while the marks lagged. So the rate is now the highest of the last 5 s.
The fill's own peak would put a mask hours ahead once the beam is dumped.
That was not enough: one check of 19 still had a mask 10 events early, under a new leader that had seen only a gap in the beam. No estimate can be right, so the order now carries
the command's beam time. The dispatcher keeps its latest marks, and begins the mask no earlier than the ID of that time. It interpolates between two marks,
since the first mark after a readout's restart can be seconds later, and would move a mask that had begun in time.
A mask also waits up to 2 s for a fresh report and a measured rate, since the rate may have changed while control was down.
It does not wait once the fill is stopping. No such report may ever come, and each new leader began the wait afresh. In one schedule (seed 313135 at `4c9ce1b`) a mask
was held up for 3 s that way, and the fill's only block was built as `incomplete` before the mask could reach back.
The site's nominal rate is the last resort only: on a cosmic run it would put a mask minutes ahead.

An order can still arrive late. The dispatcher used to apply it to whatever it gave out next, so retries and spilled slices differed from their neighbours.
It now keeps its own schedule, which is fixed up to the beam's head whenever it stamps a slice, and splices new orders on from there. That one rule
replaced a map of begun blocks. It reports the delay, and control records it: `began_id` for a mask, and a line of history.

Three other ways were considered, and not built:

- Control moves a change when it first hands it out. A recovered ledger would move it again, after nodes had obeyed it.
- `from_id` is overwritten with the later ID. With two dispatchers one may have begun in time, and the record would then show a mask that came early.
- Readouts refuse grants that carry old orders. If all builders worked for the stale dispatcher, the command would stop the beam. Builders pass on the newest orders instead.

At first a successor did not know where a late order had begun, unless control had heard. The outside checker twice found a recorded mask that was not obeyed, at a load average of 420.
Those records were not kept, so we cannot say that this was their cause. But the rig shows the same symptom: with the dispatcher killed or paused before its next report, about 1,200 unmasked events lay past the recorded beginning.

The readouts now keep that knowledge. A dispatcher gives out only IDs that readouts have told it of, and their answers bring it any newer orders with the marks. So each readout remembers
how far it had told dispatchers of its marks before each change was known. A successor begins the mask there, and reports it.

| Option | Verdict |
|---|---|
| The dispatcher tells the readouts what it has stamped | Not built. It can die between a stamp and its next call |
| A readout notes its head when it gets the order | Not built. One that was cut off would make a punctual mask late |
| **A readout notes what it has told others than the caller** | Built. A dispatcher that is never replaced or doubled behaves as before |

The readouts know an upper bound, so the recorded beginning can be one call later than the real one: 10 events in the rig.
Menus at first had no such memory, and a script showed the result: under a successor the blocks went old, new, old, new. The readouts now keep the same note for menus, in blocks.

They keep it in memory, so it is lost if they restart together with the dispatcher. Saving it with their orders was not built, since it misses the likelier case, in which the power fails before the order
has reached any readout. Instead the ledger compares each block's winning results with the schedule as the block closes, and moves any change that they lack. That makes the record exact whoever restarts.
It cannot replace the readouts' note, since it comes too late to keep a successor from stamping differently. After such a power cut, events that were waiting can therefore get the change before the recorded beginning.

A dispatcher moves a mask past the IDs that another may have given out without it, but only until it has begun that mask itself. Word of a rival once came later
than that (seed 413391 at `c3533da`), and the mask was lifted for one event and then began again.

## A mask that reaches back

The dispatcher names the boards of later masks, and the builder masks those that no event of the slice has. Deciding it in the dispatcher would have
covered only readouts that are skipped, and not one that is back without its events. Such a sheet ranks between whole and incomplete ones.
It needs a flag, so sheets have a version 3. Only those sheets use it, and merging drops the flag, so archives and raw files are unchanged.

The test on real processes at first expected one stretch of incomplete events, ending before `from_id`. Neither holds on a starved machine. With one or both stores paused for 1.6 to 3.2 s
during the command, 11 of 12 masks began late, by 64 to 512 events. Covered and incomplete slices also alternate when the spill fills or the dispatcher changes.
The test now holds every event to the recorded beginning and end, which was right in all of those runs and in 6 without a pause.

## A stop behind an unconfirmed change

The ledger keeps the schedule as it was before each unsafe change. Once the mirrors have stalled, orders go out with that one.
At first every leader did so. One schedule of 4,000 then showed a mask that came, went and came again: a recovered ledger took a change for unsafe that
the nodes were obeying. A leader now leaves out an earlier leader's change only when a stop is waiting.

## A stop and a readout that is away

A stop used to go ahead without a readout that had been silent for a second. If that readout was only cut off, it went on marking, and all that it took past the stop was incomplete:
64 events in a script with a cut of 4 s, where the same cut without the stop costs none.

| Option | Verdict |
|---|---|
| The readout goes back to the stop, and tells its feeder of no mark while it is uncalled | Not built. It throws away spilled events, and a buffer's head, journal and spill never go back |
| The extra IDs go into a late run | Not built. They would be just as incomplete |
| The stop waits for any silent readout, as events do | Not built. With a dead process, which is the common case, the beam would be recorded as incomplete until someone acted |
| Holds that can be withdrawn | Not built. A readout that got its hold just before the cut would wait there until its ring overflowed |
| **The stop waits only if the readout's machine is silent too** | Built. A refused connection or an unanswered handshake shows a dead or paused process, which asks for news before it takes another mark |

The wait ends when events stop waiting: at a mask, at `node absent`, or with a spill 80% full. No prompt stop can be safe in every case. A process that was dead at the stop and starts again behind a cut
cannot know of it, and a cut can begin during the one round of calls that announces it. What such a readout takes past the stop is still decided, as `incomplete`.

That a paused readout asks for news first was true in the rig, and false on real processes. After a pause of 11 s with two readouts, 2 runs of 3 lost 500 and 10,250 events past the stop.
The readout's own process had seen no dispatcher for that long, began to dispatch, and made the two calls that the readout was waiting for within 1 ms. A call now says whether its dispatcher has heard from the other readouts,
and only such calls count. The readout also waits longer for them after a longer absence. Four runs of four then lost nothing. The simulation had missed this, because its comparison left out all IDs past the first readout's end.

## What a command did

Every command that changes something adds to the history. So the server compares the history's length, and no reply type needed a new field. The client keeps,
over all its tries, whether one may have acted. A repeat that finds nothing to do after such a try is a success, and not "Nothing to do".

## Showing that a command costs nothing

The simulation plays a schedule that lost events again, with the same faults and without the commands. Each fault draws from a random stream of its own for that.
The twins still differ in every delay once control commits something else, so they cannot be compared event by event. Both are played under up to 12 sets of delays, and the commands
are blamed only if their best is worse than the twin's worst.

The comparison found, in one schedule of 3,000, that a readout which was masked while it stood still was not waited for again after its unmask. The other new checks found:

| What happened | Fix |
|---|---|
| With every readout silent for 2 s, the stop was chosen from their old marks, 1.6 s before the command | No stop is chosen while none answers |
| An order that came as the fill drained was never reported as late | The dispatcher keeps its schedule with the fill, not with the session |
| Of two masks at one ID only the second was late, and both were recorded so | A delay names its change |
| One slice was stamped between an unmask and the dispatcher's next step, without the readout | The stamp waits for that step |
| With the mirrors stalled a run was listed as done, and was open again after a recovery (one schedule of 20,000) | It is done only once that is safe |

Schedules in which the commands undo the operator's mask of a lost readout are not compared, since that rightly costs events. The IDs past the first readout's end count unless the stop could not have waited:
a readout was masked or skipped, the only readout was halted, or one was halted in a schedule with a cut or a second halted readout.
The comparison is weak where faults alone lose much, and by chance: a planted bug that gives up on any stuck readout after a change of menu was first caught at seed 1428.

## When a mask's command returns

This detail comes from [the manual](../docs/operations.md), which keeps what a user must know.

The command returns once the beam has reached that ID, which takes about a second. If the rate falls, so that the ID is still ahead after 2.5 s, control brings the change forward to the beam's present ID, and `history` says `mask advanced`. The command does not wait for feeders that lag or for a new leader, so in those cases `run list` can show an earlier ID than the answer did.
