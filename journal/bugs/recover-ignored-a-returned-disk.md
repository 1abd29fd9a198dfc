# `recover` ignored a disk that was brought back

**Found by** the tester of control. `recover` refused on two old disks, and asked for the right ones. It went on refusing when one was back. `--lose-data` then took the other store's old mirror, and about 1,770 of 2,200 decisions were gone.

**Cause.** The leader remembered by store, for its whole term, how far each mirror could be read and which had fallen short. That overrode the store's newer reports.

**Fix.** What was read from a mirror holds only while its store reports the same process and the same mirror (`forgetChangedDisks`). A mirror that is half read is dropped by the same rule, so pieces of two disks are never joined.

**Test.** `TestARecoveryThatWasRefusedReadsADiskThatIsBroughtBack`.

**Cost.** A store that restarts during a recovery has its mirror read again.
