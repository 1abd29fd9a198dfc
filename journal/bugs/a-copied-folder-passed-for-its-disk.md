# An old store folder under a mount point passed for the disk (L4)

**Found by** the tester of the disks. A site ran in plain folders, and later got disks that were mounted over them. When the disks came late after a reboot, the stores served the old folders. The 23 events that they saved vanished once the disks were mounted (`copied_folder_under_a_mount_point.py`, `old_label_under_a_mount_point.py`).

**Cause.** The guard refused a label only if its ID differed from the note's, and only if the place was on the note's own mount. A copy has the same ID, and a separate `/var` puts the note on another mount.

**Fix.** The note records the mount point that the place lay under, and no label is served while that mount is missing, whatever its ID. A folder that is only bound onto itself is no mount, and a volume that was a whole file system must still be one. The check of `/etc/fstab`, which guarded only formatting, now guards serving too.

**Tests.** `TestNoLabelIsServedWhileItsPlacesMountIsMissing` and `TestNoLabelIsServedWhereTheMachineIsMeantToMountADisk`.

**Cost.** The note has one more key, which older programs ignore. An operator who moves a store's files off their disk to the same path must remove the note, as the log says.

**The first boot after an upgrade.** The tester of the operator's tools found that the fix did nothing for a note that `b2c413b` had written, and lost 23 saved events again. Such a note has only the device's number. A place is now refused if that number has changed and the place is on the root's file system or the note's own. `TestANoteOfSiteVersionOneAlsoTellsThatADiskIsMissing` failed without that. The cost is that a plain folder can be refused, with the advice to remove the note, if the same boot renumbers its device.

**The site's own folder on the disk.** The same tester lost 23 saved events with `dir` itself on the late disk. The only guard is then a second note among the credentials, and the supplied systemd unit makes those read-only. The unit now has a second state folder, which `KESTREL_NOTES` names. `TestAnOldCopyOfTheSitesFolderIsNotServedThoughTheCredentialsAreReadOnly` and `TestTheServiceCanKeepNotesOutsideTheSitesFolder` failed without that. The tester's script passes only when given the unit's variable, so a service or container of a site's own making that lacks it is still unguarded. Control could keep the note for those, but that was not tried.

**What is left.** A machine that has never seen the mount, and has no line for it in `/etc/fstab`, cannot tell the place from a plain folder (K6). The mount tables of systemd and of a container are modelled in the test, and neither was run.
