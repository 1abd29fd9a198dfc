# Events were freed into memory under an overlay

`transfer --free` into the root of a diskless machine succeeded, and a reboot destroyed all 238 saved events.

**Found by** the tester of the kernel's and other systems' behaviour.

**Cause.** Memory was known only by the type that `statfs` gives, and an overlay gives its own.

**Fix.** Overlays are refused, as are RAM disks and loop devices whose files are in memory. As before, a site whose own stores would go at the same moment is exempt. A list of allowed types was not chosen, since it would refuse the cluster file systems that sites use today.

**Test.** `TestEventsAreNotFreedIntoAnOverlay`. RAM disks and loop devices have no test.

**Cost.** A transfer in a container needs a mounted volume in order to free.
