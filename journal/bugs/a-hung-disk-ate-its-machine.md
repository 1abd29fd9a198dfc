# A hung disk took its machine's other disks with it

While one disk hung under beam, its process went from 9 to 460 threads in 80 s. The machine's sound disk then refused writes with "too many open files".

**Found by** the tester of the disks.

**Cause.** Builders kept trying the store, and it passed each request on to the disk. Each kept a thread and two files for good.

**Fix.** While a write hangs, the store refuses further writes at once. It refuses reads while one hangs and all its turns to read are taken. Sealing a segment and opening a result now count as writes, so a hang there is noticed too.

**Test.** `TestADiskThatHangsIsGivenNoMoreWork`. In the tester's script the process now stays at 49 threads.

**Cost.** A disk on which one write takes over 5 s gets no new segments until that write ends.
