# Bad input from boards

Drivers written from the manual showed five faults. One flipped bit in a packet's head lost the rest of a run, and for two fields the next run too. One event of 9 MiB was refused 75 times, and cost 1,197 of 1,400 events.
The overflow of one ring among several was filed as `incomplete`. A torn spill record cost ten events after a second restart. After a board was added, the old board program lived on, and every event was incomplete.

The options below were weighed by argument, and only the chosen ones were built.

## A ring never holds up a mark

The readout took packets strictly in order, and refused the connection at a bad one. But the ring outlives the connection, so the packet was still there. A packet with a wrong start or ID was worse: it looked like the future, and waited for ever.

| Option | Verdict |
|---|---|
| A checksum on the head | It needs a new ring format, and does not catch a driver's wrong counter |
| Drop any packet that the next mark does not cover | After a restart the marks lag, and the whole ring is ahead of them |
| Drop a packet once a later one is taken | One ID that is too low, in the gap before a restarted readout's tail, would drop all before it |
| **A window of 64 packets, from which each mark picks its own** | Built. A packet is a stray once more have overtaken it than wait with it, or once the marks have found nothing for half of the buffer's time |

A wrong ID that a mark does cover would displace the true packet. So where IDs jump, and only there, the first and last fragments are verified against the head.
After a broken length the reader searches word by word, for at most 64 MiB and then from the next lap, since reading a sparse file takes memory.
A head that cannot be true counts as an empty ring. As a full one it would have raised prescales for the whole site.

The test flips each of the 512 bits of a packet's head and index, with a mark for each packet and with one for all. It costs no other packet.

## Truncation

Reading a mapping past its file's end is SIGBUS. Seals would prevent it, but released drivers make their files without them, and copying every packet is too dear.
So each use of a ring's memory is guarded, and a fault puts private zeros in the ring's place. The file's size is also polled, because a system call gets EFAULT and no signal.
`FuzzDriver` pokes and truncates a ring while it is read and spilled; 1,478 schedules passed. Its early failures were the test's own, such as not waiting for the spill to let go of the ring.

## Over TCP, refuse once

A refusal lets a feeder mend what was damaged on the way, and tells its author at once. But a feeder that keeps its messages repeats the mistake. So a message is refused once, and passed over when it comes again.
An oversized event is never refused. We had thought that TCP had no strays. The test showed that a first ID which is too high made every later packet a repeat, so a lane now forgets uncovered packets that the next one contradicts.

## The torn spill record

A restart verified only the last file's last write. After one more restart that file was no longer the last.

| Option | Verdict |
|---|---|
| Verify every file's last 16 MiB | A quarter of the spill: 2 GiB of reading, where a restart has a second |
| Erase the record | It needs a write to a file that may be failing |
| **Skip a file number after a restart or a failed write** | Built. A file is verified unless the next number has records. No format changes |

## Outdated board programs

A record of the program's settings in the folder would fail on a full disk, and programs of the last release have none. The readout instead finds the processes that hold its folder's lock, and reads their environment.
A program that ignores its environment is caught by the boards that it attaches. A failed program's last lines travel in the heartbeat: a fill that had said "not ready" after a minute names the cause in 2 s.
