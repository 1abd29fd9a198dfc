# A bare mount point got stray folders, and a whole run by command

**Found by** the tester of the movers, as two leads. On real processes, 1,882 unmounts of a few milliseconds left 28 names in the bare mount point. With the mount away, `kestrel transfer` then restored a freed run there from the second destination, and reported success. The disk would have hidden those files.

**Cause.** Taking a folder's lock made the folder by its path. A mover looked for the mark before and after that, and a command did not look at all unless it was to free.

**Fix.** At a destination whose mark the site knows, `destination.LockBeside` opens the destination once, finds the mark through that handle, and makes the folder through it too. A bare mount point so gets no folder, and every later write fails there for lack of one. Notes of losses go the same way. Four runs of about 1,900 unmounts each then left nothing.

**Not chosen.** A further look at the mark only narrows the gap in which an unmount can come.

**Tests.** `TestABareMountPointGetsNoFolderAndNoNote` and `TestACommandRestoresNothingIntoABareMountPoint`. `TestAMoverWritesNothingToABareMountPoint` now forbids the empty folder too.

**Cost.** A command is refused at a path of the policy's that leads to other storage on its machine. Replaced storage needs `transfer trust URL` before a command can fill it, as it does for a mover.

**What its tester found.** `transfer trust URL` accepts only storage that a mover has seen. So while no mover runs, a command can no longer fill a replaced folder of the policy's. That is open (`TestOpenBugReplacedStorageCannotBeTrustedWhileNoMoverRuns`). The fix stays, since a run that goes into a bare mount point is worse than a refusal.
