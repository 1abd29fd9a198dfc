# An old store folder under a mount point passed for the disk (L4)

**Found by** the tester of the disks. A site ran in plain folders, and later got disks that were mounted over them. When the disks came late after a reboot, the stores served the old folders. The 23 events that they saved vanished once the disks were mounted (`copied_folder_under_a_mount_point.py`, `old_label_under_a_mount_point.py`).

**Cause.** The guard refused a label only if its ID differed from the note's, and only if the place was on the note's own mount. A copy has the same ID, and a separate `/var` puts the note on another mount.

**Fix.** The note records the mount point that the place lay under, and no label is served while that mount is missing, whatever its ID. A folder that is only bound onto itself is no mount, and a volume that was a whole file system must still be one. The check of `/etc/fstab`, which guarded only formatting, now guards serving too.

**Tests.** `TestNoLabelIsServedWhileItsPlacesMountIsMissing` and `TestNoLabelIsServedWhereTheMachineIsMeantToMountADisk`.

**Cost.** The note has one more key, which older programs ignore. An operator who moves a store's files off their disk to the same path must remove the note, as the log says.

**The first boot after an upgrade.** The tester of the operator's tools found that the fix did nothing for a note that `b2c413b` had written, and lost 23 saved events again. Such a note has only the device's number. A place is now refused if that number has changed and the place is on the root's file system or the note's own. `TestANoteOfSiteVersionOneAlsoTellsThatADiskIsMissing` failed without that. The cost is that a plain folder can be refused, with the advice to remove the note, if the same boot renumbers its device.

**The site's own folder on the disk.** The same tester lost 23 saved events with `dir` itself on the late disk. The only guard is then a second note among the credentials, and the supplied systemd unit makes those read-only. The unit now has a second state folder, which `KESTREL_NOTES` names. `TestAnOldCopyOfTheSitesFolderIsNotServedThoughTheCredentialsAreReadOnly` and `TestTheServiceCanKeepNotesOutsideTheSitesFolder` failed without that.

**With nowhere to keep the second note.** A service or container of a site's own making lacks that variable, and was still unguarded. Control now records each store's folder and mount point, after `upgrade finish`. It refuses a store that calls from the same folder without that mount, if the store's first note lies beside the folder and so may be an old copy too. Removing that note is still the operator's word. A store that cannot write a second note serves reads at once, but waits up to half a second for control's answer before it takes data. `TestAnOldCopyOfTheSitesFolderIsRefusedWhileItsDiskIsLate` and `TestAStoreThatMayBeAnOldCopyTakesNothingUntilControlAnswers` failed without that, and the tester's script now passes unchanged. Keeping it shut until control answers was dropped, since `recover` needs the stores' mirrors first.

**A bug of that fix.** At first the wait had no limit. The tester of the operator's tools restarted such a store while control was down, and got 100% dead time with two racks. The one-node systemd unit also lacked `KESTREL_NOTES`. The wait is now bounded, which `TestAStoreThatRestartsWhileControlIsDownTakesData` checks, and both units have the variable. Sparing only the stores that never lay under another mount is not possible, because an old copy has just the same notes.

**What is left.** A machine that has never seen the mount, and has no line for it in `/etc/fstab`, cannot tell the place from a plain folder (K6). The mount tables of systemd and of a container are modelled in the test, and neither was run.

**Refusing at the move.** A review proposed to refuse every store that cannot write its second note. That would stop every container with read-only credentials, and miss credentials that were copied along. But there is one moment at which the machine can tell: at the first start on the disk, the copied note names another mount and device for the same path. The store now refuses to start then, unless it can keep a note outside the disk, or the operator removes the note. `TestASiteFolderThatWasCopiedToADiskNeedsANoteOutsideIt` has the sound cases too. A site that moved under an earlier program has no such note any more, and keeps only control's guard.

**Copies that an earlier program left behind.** That last case seemed to be a limit: with no note outside the disk, the machine is wholly as it was before the disk came, and a sound store must take data while control is down. But such a copy differs from most sound folders in one way, which is that this program has never served it. So the note now says whether control has accepted the folder under this program, and a folder without that word takes no data until control does. `TestAFolderThatAnEarlierProgramServedWaitsForControlOnce` replaces the expected failure. A sound store pays once, at its first start after the upgrade, and only if control is down just then. Having the writers name each store's mount was dropped, since it needs a new message and fails when the farm restarts too. The guard can still be passed by going back to an earlier program and moving the folder in the same step.
