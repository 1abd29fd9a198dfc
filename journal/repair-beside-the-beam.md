# Repair and archiving beside the beam

There were three problems. Repair caused prescales, repair starved on a busy disk, and a large archive held up the beam.

## Repair caused prescales

With the buffer 44% full, one rack of three was rebooted for 40 s. Repair filled the other racks' buffers to its limit of 60%, which is exactly where prescales begin, and about 400 events were dropped. Each disk kept room for repair beside its buffer, but that was used only after the limit.

Waiting some minutes before repairing would have cured the reboot, but not a longer outage, and it would lengthen the danger after every real loss. Copies now go beside the buffer first. In the same trial the buffer goes from 45% to 47%, as it does with no reboot, and nothing is dropped.

Using only the room beside the buffer would be wrong too. A replaced disk would stay empty while the room for repair stayed full for as long as the backlog lasts. So a store that is five points emptier than the mean takes copies into its buffer. For the same reason, trimming gives up the copy beside the buffer first.

A copy that is known to be lost used to be allowed up to 80% of the buffer, if no room was left beside it. That traded a certain loss of low-priority events for a smaller risk to others. It now waits, and stage two takes its events first. This arises only after more than a rack has been lost.

## Repair starved

Stage two and repair queued for one budget, with four copiers among twenty readers. `internal/store/sharing_test.go` runs two real stores on model disks of 100 MB/s, with stage two reading all that it can.

| The beam's share of the disk | Repair's share before | Now | Stage two's share before | Now | The beam's worst wait before | Now |
|---|---|---|---|---|---|---|
| 20% | 4% | 36% | 70% | 25% | 104 ms | 108 ms |
| 40% | 4% | 28% | 49% | 20% | 94 ms | 138 ms |
| 70% | 0% | 12% | 22% | 12% | 122 ms | 219 ms |

A planned site with a rack lost is the middle row, where stage two needs 20% to keep pace.

It took three tries:

1. A reserve of a third of the measured speed gave repair only 22% in the middle row. The throttle measures the speed from work that waits behind the beam's writes, so it sees less than the disk has. The reserve now allows for that. Repair's reads also got their own places in the disk's queue.
2. The beam then waited 310 ms in the last row. I blamed the four copiers' syncs coming together, and let only one run at a time. That changed nothing here, though it bounds the wait when many archives are written at once.
3. The cause was the first second of a repair. The reserve shrinks when the beam's syncs get slow, but it judged that over a whole second. It now judges over 100 ms.

Parked segments used to be repaired oldest first, which copies what stage two is about to delete. Newest first would read from only the dead store's [latest partners](placing-by-room.md). They are now taken in the order of their random names. Results and archives go before them all.

`bench/disks/repair.py` kills one of twelve real store processes under beam, with each disk modelled at 50 MB/s. In one run, 514 MB were repaired in 4.8 s, which is 39% of the other disks' speed, with nothing shed and a worst residence of 194 ms. Before the change, one run gave 40% and 658 ms. Stage two is held in that trial, so that it deletes nothing, and so it does not compete. The trial shows that the steps and the reserve cost repair no speed, and only the table above shows the starving.

## A large archive held up the beam

Once, while an archive of over a gigabyte was being written, residence passed 1 s and events were shed. The store wrote the whole archive to the page cache, outside the throttle, and synced it at the end. The beam's small syncs then waited behind all of it. Copies were synced in the same way.

Both are now synced every 2 MiB, within the throttle's budget. On the model disks, an archive of 150 MB held the beam up for 1,503 ms, and now for 33 ms. The archive takes 3.2 s in place of 1.5 s.

One pair of real fills wrote an archive of about 1 GB under beam, with three stores on one real disk that other work was using too. The worst residence was 529 ms before the change and 239 ms after it, although the new run also wrote a third copy. Neither shed anything, so the original loss was not reproduced on real processes.

## The rules of speed and room

This detail comes from [the manual](../docs/storage.md), which keeps what a user must know.

**Speed.** Each store reserves at least a quarter of its disk's speed for repair, however much stage two would like to read. Repair also takes whatever else is idle. The beam comes before both: once its writes take over 40 ms on average, repair's reserve shrinks, down to 8 MiB/s at 75 ms. A site that `kestrel plan` has sized has enough speed for the beam, stage two and repair together. On slower disks, stage two falls behind while a repair lasts.

Copies and archives are written and synced 2 MiB at a time. However large a block is, the beam's writes wait behind only one such step.

**Room.** Copies of parked events go *beside* the buffer, into room that each disk keeps for that. They do not count towards the buffer's fill, so they bring no prescale on. A copy takes room in the buffer only in these cases:

- The store is at least five points emptier than the average, as a replaced disk is.
- The room beside the buffer is used up, and the buffer is under 55% full.
- The room beside the buffer is used up, and there is no beam.

Control withdraws its orders to delete whenever a store restarts, falls silent or loses a copy, and then checks each file afresh. So a disk that has been read-only or away keeps what have become last copies. Stores delete nothing while they cannot reach control.
