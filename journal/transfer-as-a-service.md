# Transfer as a service

## The problem

A trial of the product as a large site's operators would use it found that `kestrel transfer` was a command for one run, which nobody watched. `--follow` ended at `run next`. A second copy of the command exited, and did not stand by. Ten seconds after a transfer was killed, the status showed nothing. At production's rate the stores gain about 43 GB a minute meanwhile. There was no second destination, no retention and no way to tell a catalogue.

## Who does the work

Only the last of these options was built. The others were rejected by argument.

| Option | Against it |
|---|---|
| `transfer --all --follow` under systemd | Control would not know that it should be running, so nothing could say that it had died. Two copies could not tell a paused holder of a lock from a busy one |
| Control's leader | 360 MB/s, physics code and a user's hook would run beside etcd, and each election would restart the transfers |
| Tasks that any farm node leases, like stage two | Two thousand machines would need the mounts and the keys. A run's manifest has one writer, so the work does not spread anyway |
| A fifth role, with one node working and the others standing by | One machine limits the rate |

A role gets `kestrel up`, heartbeats, version checks, draining and the scenarios' faults from code that was already there. The limit is far off: see the figures below. The mover runs the command's own `transfer.Run` for each run and destination. Tables go through the same loop, manifest and read-back, and differ only in how one block's file is made.

## Fencing

A mover that is paused keeps its `flock`, and so would hold a folder for ever. Control therefore numbers the turns, and a lock records the turn of its holder. A later turn of the same site takes the lock at once. A command's lock is never taken, and neither is another site's.

Checking the lock before a write is not enough, because the pause can come just after the check. In a folder, the writer checks the lock after it has made its temporary file, and a new holder deletes all temporary files. So either the check fails, or the rename does. In a bucket, any file whose contents can differ between writers is written on condition of the version that was seen before the check. Tables are such files, since a ROOT file holds the time of its making.

The ledger is the second fence. It ignores the reports of an earlier turn, and refuses its requests to free.

A mover can be alive and useless, for example if only its own mount hangs. It then reports that it is stuck, and another gets the turn. With a fixed limit of 30 s, a link that needs 60 s for one file would pass the turn round for ever. So a mover doubles its limit each time that it loses the turn in that way.

## When the site may free

The command frees a block just after copying it. A policy may free it three days later, and only if several destinations have it. The ledger records which blocks each destination has, and itself refuses a mover's request for a block that is not complete or not at every destination. A mover and control compare a hash of their policies, since a mover with an older site file would otherwise check fewer destinations than there are.

A record that is three days old says little, so the mover reads the files back from every destination again just before it frees. That doubles the reads under `free: true`. In return, a new mover need only check the sizes of the files on record. Reading back a whole fill would take it hours.

The command stops freeing when a destination has lost a file, until a person runs it again. A service that simply retried would remove that safeguard. So the loss is recorded in the ledger, and `kestrel transfer trust` clears it. This also catches a mover whose mount is missing, which would otherwise copy the run to its own disk and free it.

## Figures

The whole site ran on two cores of a busy machine, with the stores in memory and the destination on a shared disk. Each run had finished before the timing began. The three programs took turns, three times each. The mover's time runs from the start of its process until `run list` says `transferred`.

| Run | The command before this change | The command now | A mover |
|---|---|---|---|
| 3 blocks, 0.1 MB | 0.12 to 0.15 s | 0.11 to 0.13 s | 1.3 to 1.5 s |
| 20 blocks, 1,334 MB | 3.2 to 3.8 s | 3.5 to 4.5 s | 5.0 to 7.2 s |
| 2,000 blocks, 33 MB | 3.6 to 6.1 s | 3.8 to 5.5 s | 8.0 to 9.5 s |

About 1.3 s of a mover's time is its start and its reports, which come twice a second. It used 3.0 to 4.3 s of processor time for each GB. By arithmetic, production's 360 MB/s needs 1.1 to 1.6 cores for each destination of archives.

These were timed once each:

| Run | Parquet tables with all columns | Reading back and freeing |
|---|---|---|
| 20 blocks, 11,113 events of 120 KB | 9.6 s, and 0.9 ms of processor time for each event | 3.4 s |
| 2,000 blocks, 3,993 events of 8 KB | 21.9 s | 20.7 s |

By the same arithmetic, tables of production's 3,000 saved events a second need about three cores. Nothing here was run at production's size.

In the long test, twenty fills passed in 138 s while two disks, two farm nodes, control's leader and two movers died for good. pyarrow found each of the 333 saved events once.

## What went wrong on the way

- The first run on real processes crashed in the code that frees, which used a table that only a resumed transfer had set up. The movers were restarted 147 times, and still finished copying the run to all four destinations.
- A mover at first trusted the sizes of its other files even after one had been found altered. A destination with many bad files would then have needed `transfer trust` once for each batch. After a loss, the run's next attempt now reads everything back.
- A trial swapped a destination for an empty folder, and gave `transfer trust` while six freed blocks were still missing. The rest of the run was then freed there, because only other runs' freed files were looked for. The run's own are now looked for too.

## What was left out

- Tables are not joined, and are not widened when a later menu adds columns. A file that a catalogue has registered should not change, and one name for each block is what makes each event appear exactly once.
- The simulation checks the ledger's count of freed blocks, but it has no movers. The turn and the rules for freeing are tested on the ledger with a fake clock, and on real processes.
