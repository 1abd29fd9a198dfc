# Going on with dead hardware

## The problem

A site of 2,700 machines loses some every week, and each loss needed a person. One silent farm node made `run start` fail, unless the script said `--partial`, which accepts a single farm node. Two disks that died in one fill, in different racks, kept that fill from ending even when both had long been repaired. The crew would learn to type `--lose-data` as a routine.

## What a start needs

| Option for the default | Why not, or why |
|---|---|
| A fixed share, such as 90% | It refuses a calibration run on a farm that is half lent out, though a tenth of the farm would do |
| The planner's model | It needs the menu's cost and the machines' speed, which control knows only by measuring |
| What the last beam kept busy, scaled to the new rate | Chosen. The dispatcher already estimates the load on the farm and on the stores |

The measured need is capped at 90% of the nodes. Without the cap, one overloaded fill would make the next wait for every node, and refusing a fill loses more than shedding does. The cap also bounds the error of scaling up from a slow beam, whose load is mostly fixed costs.

## Writing a store off

The ledger already knew when a silent store was *dispensable*: a sweep has had all other stores offer what they hold, so the other copy of each of its unclaimed results has been found. The policy waits for that and for the all-clear, and then makes the same change as `node absent`.

I considered only excusing dispensable stores from a fill's end, without a write-off. That would have been a second rule about which stores may hide a result, with no entry in the history. A write-off after 10 s, for a store that something waits for, has the same effect through code that the simulation has long exercised.

A write-off that nobody asked for must not need somebody to undo it, so the ledger takes such a store back by itself.

## A dead farm node held everything up

The rule above would hardly ever have applied on a real site. A farm node that control cannot hear may be cut off together with a store, and be writing to it. So while any farm node was silent, every silent store stayed under suspicion until the fill had ended. With a dead farm node and dead disks in two racks, the fill could not end.

Control cannot tell a dead farm node from one that is cut off, but the dispatcher can, since a node that it does not hear gets no slices. The dispatcher's heartbeat now lists its builders. Control suspects a silent farm node only if it is on that list, or if no dispatcher has reported for 5 s.

## How it was checked

The simulation plays every eleventh seed once more, with drains at random times, a store that stays away, and write-offs as early as the rules allow. In the first 600 such schedules the ledger wrote a store off by itself in 246, and no promise was broken. A further 4,000 passed once the simulation had been taught that control refuses the calls of a faulty disk that it has written off.

A real site with no spill then took twenty short fills at 1,000 events/s, with the default keys and no command but `run start` and `run stop`. It had 12 disks on six machines, four farm nodes and three control nodes. Along the way it lost for good three farm nodes, control's leader, one store machine, four further disks that were unmounted, and one that refused all writes. Every block completed, with no dead time, and every audit passed. The slowest stop took 10 s, in the fill in which two disks died 8 s apart.

## Wrong guesses

I first had the policy go through all of `node absent`. That puts the store under suspicion again until a new sweep is over, which is right for an operator's write-off of any store. The first system test killed a second disk just as the first was written off. The two then counted as having failed together, and the fill waited for a person. The ledger's own write-off now only withdraws the all-clear.

The same test showed a write-off after 17 s where 10 s was due. A store whose disk goes missing counts as silent at once, and the farm's report of its last writes came a moment later. Control took that for writes to a store that it could not hear, and distrusted the store for 15 s. It now believes a store that keeps saying that it has no disk.

## What still needs a person

After a power cut during a fill, a disk that does not return is not written off. Every other store has restarted too, and a restarted store may have an old disk, so the dead one may hold the only copy of a result. [The runbooks](../docs/runbooks.md) have this case and the others.

## The conditions of a start and of a write-off

This detail comes from [the manual](../docs/dead-hardware.md), which keeps what a user must know.

A share is taken of the nodes in the site file, less those that an operator has retired or recorded as absent. A drained node does not count as ready, and nor does one that has just died. Unless you give `--partial`, nor does a store that no farm node reaches, or a farm node that reaches only one rack.

Control never gives up data in this way. It writes a store off only when all of these hold:

- Every stored file, including the backlog in pages, is on two racks without the store.
- The other stores have offered all that they held when the store died. So any result that the store had taken, and not yet reported, has been found and copied again.
- No farm node can still be writing to the store. Each one either tells control where it writes, or is not heard by the dispatcher either.
- If some data has been destroyed, the store holds no duplicate result that control has kept in its place.
- The store is not drained, and stores in two racks are left.

After a power cut, any store may have come back with an old disk, so one that stays silent may have a last copy. Control writes it off only if no ID is missing. If the fill ended with the cut, control first waits for the whole of `write_off_after`.
