# Simulating losses in two racks and steps of the clocks

[The simulation's page](../docs/simulation.md) describes the result. This entry says how it came about.

## The problem

A review switched off the two functions that protect results when stores in two racks lose data (`shake` and `castDoubt`, at f2fe9f4). All 1,600 drawn schedules still passed.
None of them had a deferred verdict or a reopened block, because no drawn fault ever took data from two racks at once. No clock was ever set, either.
So the simulation could not guard a redesign of the ledger's hardest rules.

## Which schedules get the new faults

| Option | For | Against |
|---|---|---|
| Add them to the list from which every schedule draws | Every combination can occur | With damaged segments or a lost control as well, the checker could hardly say which events may be lost. Every existing seed would also get other faults |
| Scripts only | Easy to aim | They find only what their author expects |
| **Families of seeds**, chosen by the last digit | The ordinary seeds keep their faults, and each family has exact checks | A loss in two racks is never combined with damage or with a loss of control's disks |

Only the last was built. The batch grew from 1,600 to 2,400 seeds, so that it has 1,680 ordinary schedules. When it was first run, its 2,400 schedules took these paths:

| Path | Schedules |
|---|---|
| An event's verdict is left on no disk in use | 405 |
| A closed block changes because of that | 246 |
| A verdict is deferred | 128 |
| A block opens again | 129 |
| A lesser verdict stands after old disks | 6 |
| A clock is set during a fill | 191 |

The first version struck at a random moment. In 1,000 such schedules no lesser verdict ever stood, since that needs one readout to have freed an event while another still has it.
The fault now strikes within 5 ms of a result's second sync, and the checker treats a result on two racks as released. That gave 26 in 2,000.

## What must still hold

The easy check would have excused any loss once two racks were hit. That would have passed with both functions off. Instead the checker compares the disks before and after,
and excuses only the events of files that are left on no disk. For those it demands that no lesser verdict takes a whole result's place, and that all returns with the disks.

Four of our first guesses at those rules were too strict:

- A damaged block that is marked `reopenable` loses that mark when its doubt ends. That is no change to its content.
- While lost disks stay away, the ledger keeps every loser in their blocks. That is not garbage.
- A verdict that comes back with its disk can itself be deferred, so the simulated operator must give `block close` for it too.
- A surplus third copy can be deleted just after the other two have vanished, before the ledger can know (1 in 2,000 schedules).

## Clocks

The product tells wall time from monotonic time as Go does, inside one `time.Time`. Go has no call that sets the two apart.

| Option | Verdict |
|---|---|
| Step the whole clock | Wrong. Every timeout would jump too, which no real machine does |
| Give the product a time type of its own | Not tried. It would touch every state machine, and the real `time.Time` rules, such as `UTC` dropping the monotonic reading, would go untested |
| **Write the monotonic reading with `unsafe`** | Three lines, in the simulation only. A test fails if Go changes the layout |

## The ledger's invariants

`CheckInvariants` compares the ledger's tables with each other. It found no violation in the unit tests or in the first 30,000 schedules. Its first catch was in the new code for kept results (see below).
A leader that finds a violation after loading raises an alarm and goes on. A panic, as in raft, was rejected: every leader would load the same records and die, the buffer would fill, and a miscounted block would become lost beam.

## Planted bugs in one binary

Each of the 86 planted bugs used to need its own build. Switches in the product's source would have been simplest, but would ship bugs in the program.
Guarding each edit in place cannot work for edits to part of an expression. So the overlay puts an edited copy of the whole function's body behind a switch at the top of that function.
All the existing edits worked unchanged. With no known seeds, 90 bugs took 106 s on a busy 32-core machine, 95 s of it for the one that was first caught by seed 3,820.
A seed's faults do not depend on the product's source, so a seed that caught a bug once is a good first try later, although its delays differ.

With `shake` doing nothing, seed 89 failed: the returned last copy of a released event was deleted. With `castDoubt` doing nothing, seed 188 failed: a released whole event ended as `incomplete`.

## Bugs found

| Bug | How often | Fix |
|---|---|---|
| A result that was kept for a destroyed archive stayed on the stores for good, if the leader changed before that archive returned. Only the old leader's memory said that it was kept | 14 in 1,000 losses in two racks | A new leader finds such results when it loads (`resumeKeeping`) |
| A new leader whose clock had been set back trusted the first reading that it got from the dispatcher. But the dispatcher repeats one report through an election, so that reading could be seconds old. The next run or menu then began before its command | About 2 in 1,000 schedules with steps | The leader needs two readings that agree. A command just after an election waits for one more report |
| After `recover` with control's clock set back, the nodes ignored every command, a stop included, until the clock had caught up. Only the wall clock made the recovered ledger's orders newer than the lost ledger's | About 1 in 1,000 schedules with steps | Readouts report the version that they hold, and the leader goes above it (`supersede`) |
| A destroyed result whose events were all still suspects was forgotten, since no decision was lost with it. When it returned, its events stayed dead time | 1 in 16,800 schedules | Its record stays while it has suspects |
| A reader was told that a freed block was sealed before that commit was mirrored, and the loss of control's disks undid the seal | 2 in 16,800 | The answer waits for the mirrors |
| A copy that its store had been ordered to delete counted as a copy of a kept result. `CheckInvariants` found this | 1 in 16,800 | Such a store's offer is not taken |

Two limits remain, and the checker excuses exactly those. A leader that was elected after its clock was set, and hears no dispatcher for 2 s, places commands by that clock.
Refusing them was rejected, since `board mask` is needed most when readouts are down. And if every readout's machine also loses power, nobody may have the old time.
A stop was then seen to be over two minutes late, after a step of 41 minutes.
