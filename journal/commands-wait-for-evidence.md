# Commands wait for evidence of where the beam is

## The problem

Control turns `run next`, `menu switch` and `board mask` into a block or an event ID, and for that it needs the fill's beam time. A new leader gets that time from its wall clock. If the clock had been set during the fill, the leader waited 2 s for the dispatcher to correct it, and then went ahead anyway.

The simulation excused that case, and every schedule in which all readouts had rebooted. Even so, seeds 503217 and 607837 failed at `6bc0ac2`, with a run that began 0.9 s before its command and a mask that began 2.2 s before. In a test of the ledger alone, with every clock set by an hour, commands began 0.9 to 1.9 s early after a step back, and an hour late after a step forward.

The leader also took its clock for checked as soon as a report gave no cause to change it. A dispatcher whose own clock has been set gives no such cause.

## The rule

A new leader places a command only when one of these holds (`ledger/timeline/beamtime.go`).

| Evidence | Wait after an election | The command goes by |
|---|---|---|
| The dispatcher reports a monotonic clock that has run since the fill began, and the leader's clock agrees | Two reports, or five if the leader's clock must be corrected | That clock |
| The feeders' marks have kept pace with time | 2 s | The later of the marks and the wall clocks, but at most 30 s after the marks |
| The marks have been watched, and do not keep pace, as when the boards stay off | 3 s | The latest time that any clock or mark has implied |
| The fill's stop is already placed | None | The stop, so the command changes no event of the stopped run |

Without any of them the command is refused as `not_ready`. That costs little, since nothing is being built if no dispatcher hears a readout.

## What failed on the way

I narrowed the simulation's excuse first, and then played the first 6,000 schedules of the family `clocks` against each attempt.

- **Counting any report as news.** While the mirrors are stalled, a dispatcher sends the same report again and again. The leader took that for marks that stood still, and began a menu 5.6 s early.
- **Counting any report that differs from the last.** Two dispatchers each repeated an old report, in turns. Menus began 2.3 and 2.6 s early. A report now counts only if its clock has advanced by as much as the leader's since the report before.
- **Believing a dispatcher that hears no readout.** Its clock had been set back to just before the fill's start, so it claimed to have dated the fill at the start, and no mark could refute that. A leader with a true clock adopted the false one.
- **Correcting a clock by two reports.** This passed those schedules, and failed one of some 40,000 later ones. Two dispatchers each repeated a report that an election had held up, and a run began 0.15 s before its command.

Two options were rejected on paper.

- **Going by the marks alone.** A feeder that lags still holds events from before the command, so the command would act in the past with no step at all.
- **Recording the command at once, and placing it later, as a stop is.** The answers to these commands name the block or ID, and scripts rely on that.

## What no rule can cure

Take a site whose readouts have all rebooted, and whose leader and dispatcher have restarted. The wall clocks say that the fill is 100 s old, and so do the marks.

- In one history that is true.
- In another, the clocks were set back by 10 s while the machines were off, and the feeders have come back with a constant lag of 10 s.

Every node sees the same bytes at the same readings of its clocks in both. A rule that places a command at 101 s in the first therefore does so in the second, where that is 9 s in the past. No finite margin helps, since 10 s could be any time. The same argument holds for feeders that are away. The command still begins after every event that the readouts had marked.

In the other direction, a lag and a step forward look alike, so such a step can delay a command. The delay is at most 30 s while the feeders run.

## Three more bugs that these schedules found

- **A stop went by a clock that was about to be corrected.** Reports came too seldom to correct a leader that was 30 s ahead, but often enough to show the marks' pace. The boards then ran 30 s too long. If the dispatcher's clock is sound, it now bounds the stop.
- **A restored ledger used a version of the orders again.** Versions follow the wall clock. After a step back, the lost ledger and the restored one both counted up by one from the same number. The nodes took "the fill is open" for the orders that they held, which said that it had ended, so the dispatcher never reminded control of the end. The step now depends on the orders' content (`ledger/bulletin/ordersversion.go`).
- **A manifest was found damaged while it was being filed.** The ledger had no record of it yet, so it ordered the copy set aside, and then counted that copy as one of the two. Damage now abandons the draft.

## A witness that the proof had left out (K15)

The proof above needs every node to see the same in both histories. That is false for a control member whose process has run since before the fill, since it can compare its wall clock with its monotonic one. Yet as a new leader it dated the fill by the wall clock alone.

Each member now remembers the steps that it has seen (`ledger/timeline/clocksteps.go`), and a new leader allows for the fill's start as its clock gave it at the time. `TestALeaderThatSawItsClockSetBackPlacesNoCommandInThePast` placed a mask 10 s in the past before this. The simulation's `stepLooksLikeLag` no longer excuses such a leader.

The memory can only make a command later. We rejected using it as the leader's clock, because a member whose clock was wrong when the fill began, and has since been corrected, sees just the same step. That is also its cost: such a member can delay a command as a step forward does, if no readout has kept the time.

What remains has two parts.

- **If every machine was off during the step, no fix exists.** No monotonic clock then spans the step, so the two histories above give every node, present or absent, the same disk, messages and clock readings. A rule must act alike in both. It can refuse all commands for the rest of the fill, but the first history is a plain power cut, after which a dead board must still be masked.
- **Otherwise a fix is possible, and [was built later](every-node-keeps-the-time.md).** A store, a farm node, another member or an absent readout may have seen the step, and the leader does not ask them. A step that hides a lag of over 30 s is also allowed for only up to 30 s.

`TestLimitAStepThatNoNodeSawPutsACommandInThePast` shows the first. [A later fix](bugs/a-leader-ignored-the-time-that-it-had-kept.md) has narrowed the second.

## Why the boards may go on for 30 s after a stop (K53)

Let the clocks say 130 s and the marks 100 s, with no monotonic clock that spans the fill. Either the clocks were set forward by 30 s, or the feeders lag by 30 s, and every node sees the same in both cases. In the second, the feeders hold 30 s of collisions from before the stop, and a command must cost no event. So the boards must be let go on to 130 s in both. In the first case that is a delay, and the tail has those events. The same witnesses as above could shorten it, where there are any.
