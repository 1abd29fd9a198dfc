# A rehearsal with `--dir` used the site's disks, destination and hook

`fill --site site.yaml --dir rehearsal` formatted the disks that the site file lists, so that the real site could start only by adopting the made-up run. It also sent that run to the real destination and catalogue, where it took the place of the real run 1.

**Found by** the tester of the operator's tools.

**Cause.** `--dir` replaced only the nodes' folder.

**Fix.** A fill marks a new `--dir` as a rehearsal's. Under that mark, every command moves the listed disks into the folder and drops the site's transfer policy. A fill refuses a folder whose nodes already use the real places, and a scenario that names a real destination.

**Tests.** `TestARehearsalsFolderKeepsItFromTheSitesDisksAndDestinations` and `TestARehearsalThatCannotBeKeptApartIsRefused`.

**Cost.** A rehearsal with `--dir` no longer measures the listed disks.

**What was dropped.** Moving the disks for every use of `--site` with `--dir` would have taken them from a real site that is started so, and `up` starts each node with both flags.
