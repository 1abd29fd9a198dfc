# A hung disk kept its place, and a dead store was awaited again

## The hung disk

A store's process let go of a disk by ending all the work on it. If a call to the disk never returned, not even after `umount -l`, the replacement was not used until the process was restarted, which took the machine's other disks down too. The goroutine that looked for the disk's removal could hang as well, since it looked at the disk.

The process now watches the kernel's table of mounts, which it can read whatever the disk does. If the mounts at a store's place have changed, and the store has not reacted for 5 s, the process leaves the stuck goroutines behind and starts the store again.

Those goroutines name files by path, and the new disk is at the same path. If a stuck deletion came back to life, it could go on to delete files on the new disk. So the store's file system refuses every call once the store has been abandoned.

## "Half a segment" that was under-replicated

A trial took a snapshot of a store under beam and mounted it in a dead store's slot. `scrub` then failed for good with "1 segment is not on two racks". The snapshot had the first half of one segment, and that was taken for the cause.

It was not. The count is 1 whenever a sweep has not finished, and the status also said that the sweep waited for the dead store. When a disk moves into a listed slot, the store that was there is moved to the disk's old address. That address was in another rack, and a change of rack put the dead store under suspicion again, although its disk had not moved and all its data had been copied. A store that is only displaced, and was dispensable, now stays so.
