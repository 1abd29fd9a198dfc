# A bind mount passed for a disk

**Problem.** The guard against writing under a bare mount point took any line of `mountinfo` for a disk. systemd binds `StateDirectory` onto itself, so with the shipped units the guard never acted.
In a trial that imitated the bind, a store wrote five archives to the system disk, and four had one copy once the real disk was mounted.

**Fix.** A mount does not count if it shows the very folder that it covers, which its device and root fields tell. A container's volume is another folder, so that rule misses it. For that case the store notes its folder's path within its
file system, and refuses an empty folder whose path has gained a prefix.

**Options that we did not build.** Discounting every mount on the same device as its parent would stop guarding btrfs subvolumes, which can be missing like any disk. Device numbers cannot be noted, since they change between boots.

**Limit.** The container's case needs a note outside the volume, so it is unguarded if the credentials folder is read-only. Neither systemd nor a container runtime was run; the tests use their tables of mounts.
