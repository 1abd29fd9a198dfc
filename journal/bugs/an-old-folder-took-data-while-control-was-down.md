# An old folder under a mount point took data while control was down (M13, Q48)

**Found by** the reader of the promises, who saw that the manual listed it as a limit. We then showed it on real processes. The stores' `dir` was copied, without its notes, to a disk that was mounted over it. Under beam, control was killed, and the stores restarted without that disk. The old folders took 32 files, and 9 of 17 blocks were damaged once the disk came. That happened with read-only credentials, and with credentials inside `dir`, which is the default.

**Cause.** A store that could keep no second note waited only half a second for control, and then took silence for a yes. With credentials inside `dir`, the old folder did not wait at all: it could write a second note, so it believed that the real disk's store would have left one. [The refusal at the move](a-copied-folder-passed-for-its-disk.md) worked only if the notes were copied along and then left in place.

**Fix.** The timer is gone. A store takes data on its own word only if it could have found a second note, or if a whole disk is mounted at `dir` itself. Otherwise it waits for control. And control refuses a store that calls from a new mount over its old folder, if it has left no note outside that mount. Removing the first note no longer ends that refusal, since a copy that lacks its notes looks the same.

**Rejected.** Making every store wait whose credentials are inside `dir` would need no help from control. But a default site would then lose beam whenever its stores restarted with control down.

**Tests.** `TestAStoreThatRestartsWhileControlIsDownTakesDataOnlyIfItCanProveItsDisk` and `TestADiskOverAnOldFolderIsRefusedUnlessItLeavesANote` failed without the fix. The first replaces a test which demanded that the wait should end by itself. `TestWhichPlacesCanTellAnOldCopy` has the layouts. On real processes, the old folders now take nothing and all 17 blocks are complete. Stores with `KESTREL_NOTES` still take data with control down.

**Cost.** A store with read-only credentials and no `KESTREL_NOTES` takes no data between its restart and control's return. A store's call to control has one more field, which the previous program ignores.

**What cannot be seen.** A machine on which nothing has changed but the missing mount cannot tell. That is so if `KESTREL_NOTES` is taken away again, or if `52283076` accepted a disk that had the credentials and no notes. The changelog gives the step for such a site.
