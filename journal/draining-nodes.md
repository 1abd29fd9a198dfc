# Draining nodes for maintenance

## The problem

A trial of the product as a large site's operators would use it found no way to take a machine out on purpose. Five seconds after a rack was stopped, repair began to copy all that it held, only to delete the copies when the rack returned. The documented check before the next rack was `scrub`, which reads every byte, and would take about two hours for each rack of production's disks. And for the first five seconds after a rack had stopped, the status still showed nothing short of a copy, so a script could go straight on to the next.

## The design

[The manual](../docs/maintenance.md) says what the commands do. These were the choices. None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| What is a drained node? | A fourth standing, beside present, absent and retired. Dozens of places compare the standing with `present`, and most of them guard data: which stores a fill waits for, and which keep a mirror. Each would have needed an exception | A record with a deadline on a node that stays present. No rule that guards data changes |
| How do builders leave a drained store? | Take it off the list in the orders, as for a retired store. On three racks with one drained, the failure of a second would stop all writes for the 5 s that control takes to notice, although the drained rack was still running. That is dead time caused by a command | The orders name the drained stores, and a builder ranks them last. In the model of placement, such a failure then delays a parcel by under 0.3 s, with control down too |
| Who tells the builders? | The store, by answering that it has no room. A builder plans its next pair from a survey that is one segment old, so the store could not know when its last writer had gone | Control. It then asks the store for a round, which proves that the segments that were open are sealed and offered |
| What does `ok-to-stop` demand? | The all-clear. But that is withdrawn while the first machine of a rack is down, so the second could never follow | That no store in *another* rack has lost a copy that is not yet replaced, or may have. Pages and manifests record their copies for each store, so this needs no file to be read |
| How fresh must the evidence be? | The usual 5 s of silence | Only nodes that have called since the question was asked count. The answer takes about 0.4 s on a small site for that |
| Does `--rack` include readouts? | Yes. But entries without a `rack` are dealt out in turn, so on most site files every rack has readouts, and no rack could ever be drained under beam | No, and the answer names the readouts that must keep running |

## A rolling restart

The site had 12 disks on six store machines in three racks, four farm machines, three control machines and two readouts, all on three cores. It had no spill and 2 s of readout memory. Stage two was held, and the backlog was filed in pages of 8 segments. The beam was 300 events/s of 8 KB. Each of the 13 machines was drained, killed, left down for 7 s, started and resumed. Then a whole rack was.

| | |
|---|---|
| The buffer's fill | 49% at first, and 67% at the end |
| Dead time, prescaled events | None |
| Longest residence | 124 ms |
| Buffer segments that were ever on a third disk | 0 of 784 |
| `drain` of a control machine | 0.8 s, or 2.1 s for the leader |
| `drain` of a farm machine | 1.7 s |
| `drain` of a store machine | 1.8 s, or 3.3 s right after another had been resumed |
| `resume` | 0.4 to 1.5 s |

The audit passed. A returning store did copy the few pages that had been written without it, of under a kilobyte each, because a site of twelve stores has every page on every store.

## Wrong guesses

I first ranked a segment that waits for a drained store as less endangered than one that is leaving a retired store, so that repair's counts would ignore it. But the rules for deletion take every rank up to that one as "on two racks". A duplicate could thus have been deleted while its winner had a single readable copy. I saw this by reading, and 600 schedules of the simulation had not. `TestALoserStaysWhileACopyOfItsWinnerIsAwayForMaintenance` guards it.

The first example in the manual was `drain`, `ssh reboot`, `resume`. But `reboot` returns while the nodes still run, so `resume` would end the drain just before it was needed. That is why `resume` has `--restarted`.

A rack's drain at first excused every store in it, and so would have paused the repair of a disk that was already dead.

## What each role does, and whom control counts on

This detail comes from [the manual](../docs/maintenance.md), which keeps what a user must know.

| Node | Before `drain` returns | While the drain lasts |
|---|---|---|
| Farm | It takes no more slices. It finishes its stage-two tasks, or after 10 s gives them up. If it hosts the dispatcher, another node takes that over | It gets no work |
| Store | Builders move to other stores. Its open segments are sealed and put on record | It gets no new events, and can still be read. Repair does not replace its copies while it is down, and it is not written off |
| Control | If it leads, another control node takes over | It still votes, and hands the lead on if it is elected |
| Mover | Nothing. It is always ok to stop, since a [transfer](../docs/transfer.md) goes on from where it was | It hands its turn to another mover at once |

Blocks that complete while a whole rack of three is down get their [third copy](../docs/storage.md) when the rack returns. Likewise a store gets its copy of any [page](../docs/backlog.md) that it missed. Nothing else is copied.

Repair does not wait for a drained store that comes back with a disk that is missing, failing, empty or old. Nor does it wait for a store that was silent already when you drained its machine or rack, and `resume` does not wait for such a node. But if a machine has crashed and you know that it will be back, you can drain just that machine, and repair then stops replacing its copies.

Nodes that are drained count as stopped already. A node that is down is ok to stop, but one that control merely cannot hear is refused if the beam depends on it. A farm that is wholly dead is known to be so after about 10 s. Control relies only on nodes that it has heard since you asked, so a machine that died a moment ago is not counted on. Nor is a farm node that is not ready, reaches only one rack or cannot run the menu, or a store that no farm node reaches. No farm node is ready while the beam waits for a readout or the buffer is full, so none that runs can be drained then. One can be retired if another waits for nothing else.
